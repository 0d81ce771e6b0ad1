# ENOENT and wrong sizes were dropped in the prefill and the closing probes

**Found by.** An independent tester (a model).

**How it showed.** A store answered one write to a data file with ENOENT, or stated a wrong size with a served read. In the load
that was a finding. In the prefill or a closing probe, the run passed.

**Cause.** Both have their own calls of a session. The prefill never read `file_observations`, and the closing probes read them only
after a failed read. Both also took an `on_complete` without indexes for the end of their call, so the preflight refused such a store.

**Fix.** Both journal the observation as a read of its own, as the load does, so the judge reports it and `check` repeats it.

**Cost.** None without such a reply. With one, the prefill uses a writer ID per session and file.

**Test.** `test_missing_file_in_the_reply_to_a_write_is_a_finding` in tests/independent/test_plugin_guarantees.py.

**Regression.** Another tester found that the run was `inconclusive` if that finding was waived. The judge counted the prefill of a block
that is read meanwhile as a client's write. It no longer does: `test_waived_missing_file_in_the_reply_to_a_write_passes`.
