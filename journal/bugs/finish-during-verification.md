# `finish` was refused during a continuation's verification

**Found by.** An independent tester (a model).

**How it showed.** It exited with 2 and withdrew its request, so the whole load ran.

**Cause.** The verification is a child process that takes the directory's lock. Before and after it, the run looked
stopped.

**Fix.** A continuation also holds `transfer.lock`, and `finish` waits for both locks.

**Test.** `test_finish_ends_a_continuation_that_is_still_verifying`.
