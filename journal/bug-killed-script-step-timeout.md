# A killed script writer's step got no operation_timeout

**Found by** an independent tester (a model), in a review of [the fix for killed clients](bug-killed-client-fenced-early.md).

**How it showed.** A write of 35 s to a scripted file reached one replica first, with `operation_timeout = "40s"` and
`heal_window = "2s"`. After a kill of `files-N`, or SIGTERM and `finish`, a correct store got `replica_mismatch`.

**Cause.** A diverged copy had one heal window from its first read, even if the step could still be running.

**Fix.** If a script has no final entry, the heal window of a diverged copy begins no earlier than `operation_timeout` after the script
entered the recheck queue. The final audit's timeout begins then too, so a lasting divergence is a finding and not `inconclusive`.
The same holds for too few copies, after a second tester got a false `missing_replica` from a slow rename.

**Cost.** The divergence of such a script is reported up to `operation_timeout` later, holds back faults on its servers until then, and is
legal if it heals meanwhile. Other scripts and other violations keep their deadlines.

**Limit.** Nothing waits for such a step while all copies are legal and equal. A step that first changes a copy
after the last comparison is therefore not audited. That wrong `pass` is open, and no fix has been tried:
`test_step_that_corrupts_a_copy_within_its_timeout_fails` is expected to fail.

**Test.** tests/independent/test_killed_script_step.py, for a step that completes and one that never does, and
`test_running_rename_is_no_missing_replica`.
