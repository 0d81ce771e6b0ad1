# `clean` deleted the only copy of a history

**Found by.** An independent tester (a model).

**How it showed.** After Ctrl-C, or after a full disk during the saving of the history, `clean` deleted the
journal and printed that the history remains. A campaign did the same with a passing run.

**Cause.** `clean` did not check that the history had been saved.

**Fix.** `clean` refuses a run that has begun to write and has not saved its history, and names `finish`.
`--discard-history` overrides that, for a run that can no longer be finished. `minimize` uses it for its own
trial runs.

**Test.** `test_clean_refuses_to_delete_an_unsaved_history` in `tests/end_to_end/test_stopped_runs.py`.

**Cost.** A script that cleans a stopped run must call `finish` first, or pass `--discard-history`.
