# The wait for `late_write_window` had no progress line

**Found by** an independent tester (a model), in the fix for [a pass before late writes](pass-before-late-writes.md).

**How it showed.** For the whole wait, the progress line was "final audit 100%, 0 s left", and `waiting_for` in status.json was empty.

**Cause.** The line named a wait only for a step without progress. This step reports the time as its progress, so that it does not expire.

**Fix.** `StepProgress.wait_subject` is shown regardless of progress. It has no cost.

**Test.** `test_status_names_the_wait_for_the_write_of_a_killed_client`.
