# EOPNOTSUPP on any step escaped every error limit

Found by an independent tester (a model).

**How it showed.** A store failed every `fsync` of a script's directory with `EOPNOTSUPP`. No script finished, and the
run passed. So did `verify` after all scripted files had been deleted, because no name was ever synced.

**Cause.** That errno gave the outcome `unsupported` for every kind of step, and no limit counts that outcome.

**Fix.** Only the three kinds of `fallocate` and `copy_file_range` can be unsupported, and only until such a step has
succeeded on that route. Otherwise it is a failed step. An adapter declares its other operations, and
`stamphunt.testing` now holds it to them too.

**Test.** `test_unsupported_directory_sync_is_a_failed_step` and `test_unsupported_hole_punching_is_left_out` in
`tests/coordinator/test_simulated_file_errors.py`.
