# `finish` on an incomplete copy replaced the saved history

**Found by.** An independent tester (a model).

**How it showed.** On a copy of a run that lacked one shard, `finish` replaced the intact shards with empty
ones, and `check` then passed with 0 operations.

**Cause.** `finish` started history nodes without their data, and saved what they had. A new shard deleted the
old one unconditionally.

**Fix.** A directory without the lock file is refused, and so is a local run without `metadata.sqlite` or
`nodes/`. The coordinator refuses a metadata store without a record of the load if the result files show one.
A shard whose replacement is shorter or has gaps is kept as `history/replaced-*`.

**Test.** `test_incomplete_directory_is_not_resumed` in `tests/end_to_end/test_stopped_runs.py`, and
`tests/archive/test_shard_replacement.py`.
