# A refused `finish` shortened the resumed run

**Found by.** An independent tester (a model).

**How it showed.** `finish` exited with 2, and the next `--resume` skipped the remaining load and faults.

**Cause.** `finish` created `finish-requested` before its checks, and left it behind.

**Fix.** A `finish` that is refused removes the request that it created.

**Test.** `test_incomplete_directory_is_not_resumed` in `tests/end_to_end/test_stopped_runs.py`.
