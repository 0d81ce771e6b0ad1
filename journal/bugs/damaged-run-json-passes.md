# `check` passed with a damaged `run.json`

**Found by.** An independent tester (a model).

**How it showed.** One flipped bit changed `shard_count` from 3 to 1. `check` passed on a third of the
history, and `export` printed that third with exit code 0.

**Cause.** `run.json` had no checksum, and nothing compared the replayed operations with the run's evidence.

**Fix.** `run.json` has a `checksum`. For files without one, `check` is `inconclusive` if the history has
fewer operations than the run judged.

**Test.** `test_damaged_run_description_is_refused` in `tests/end_to_end/test_ownership.py`.

**Cost.** `run.json` has a new key, and an edited file is refused.
