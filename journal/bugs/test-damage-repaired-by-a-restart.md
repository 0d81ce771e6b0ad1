# The reference store repaired a copy at the start of `verify`

**Found by** CI, once. An independent tester (a model) showed that the store was wrong, and not the test.

**How it showed.** After a `pass`, a closing probe's block was damaged on one server. `verify` passed, and the block was intact afterwards.

**Cause.** A replica lists the blocks of its last round until the next round trims that list. An idle round's trim is not logged, so the list
was back after a restart, and the primary copied those blocks to its followers before the audit.

**What failed.** `test_bug_free_store_passes_while_servers_join_and_leave` was first changed to damage another block. That hid the bug, and is undone.

**Fix.** At an orderly shutdown, a server waits for the trim, for 6 s at most, and logs a snapshot of its lists.

**Cost.** A run or `verify` on the reference store ends up to 2 s later, or 6 s if a group cannot serve. A store that was killed, or that
an earlier release has shut down, still copies those blocks.

**Test.** `test_restart_for_verify_copies_no_block_from_a_peer` in `tests/end_to_end/test_evidence.py`.
