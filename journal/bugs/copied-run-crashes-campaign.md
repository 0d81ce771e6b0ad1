# A copy of a run in a campaign's directory crashed `--resume`

**Found by.** An independent tester (a model), as a lead.

**How it showed.** After `cp -a seed-2 seed-2.bak`, `campaign --resume` ended with an internal error.

**Cause.** Every directory whose name began with `seed-` and a digit counted as a run, and the rest was parsed as its seed.

**Fix.** Only the names that a campaign creates count, also for `status`, `finish` and `clean`. It costs nothing.

**Test.** `test_copy_of_a_run_is_no_run_of_the_campaign`.
