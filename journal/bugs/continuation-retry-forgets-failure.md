# Repeating `--continue-from` forgot that its verification had failed

**Found by.** An independent tester (a model).

**How it showed.** The verification found a corrupt copy, and its read-back repaired it. The same command with another
output directory passed.

**Cause.** The failure was recorded only in the new directory.

**Fix.** Its results are also copied to the earlier directory, as a failed `verify`. That is left out if `[target]` or
the contract differ, because a wrong mount in the new scenario must not fail the earlier run. A retry with changed
settings can therefore still pass. `test_damage_between_two_runs_is_found_before_it_is_overwritten` expected the retry
to pass. It now expects the refusal, and continues after deleting those results.

**Test.** The first two tests of `tests/independent/test_later_failures.py`.
