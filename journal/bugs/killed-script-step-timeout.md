# A killed script writer's step got no operation_timeout

**Found by** an independent tester (a model), in a review of [the fix for killed clients](killed-client-fenced-early.md).

**How it showed.** A write of 35 s to a scripted file reached one replica first, with `operation_timeout = "40s"` and
`heal_window = "2s"`. After a kill of `files-N`, or SIGTERM and `finish`, a correct store got `replica_mismatch`.

**Cause.** A diverged copy had one heal window from its first read, even if the step could still be running.

**Fix.** If a script has no final entry, the heal window of a diverged copy begins no earlier than `operation_timeout` after the script
entered the recheck queue. The final audit's timeout begins then too, so a lasting divergence is a finding and not `inconclusive`.
The same holds for too few copies, after a second tester got a false `missing_replica` from a slow rename.

**Cost.** The divergence of such a script is reported up to `operation_timeout` later, holds back faults on its servers until then, and is
legal if it heals meanwhile. Other scripts and other violations keep their deadlines.

**Test.** tests/independent/test_killed_script_step.py, for a step that completes and one that never does, and
`test_running_rename_is_no_missing_replica`.

## A step that changed nothing before the last comparison

**How it showed.** The same tester's slow step first corrupted a copy after 35 s. The run had already passed. So had a run whose
step failed, and landed within a long `late_write_window`.

**Cause.** Only the unknown writes of blocks made the run [wait and audit again](pass-before-late-writes.md).

**Fix.** Each log saves when it last showed a failed step, or that time plus `operation_timeout` if it showed a script that had lost
its writer. `late_write_window` from then on counts like that of a block. The repeated audit also reads the scripts back, which
is their only check without `compare_replicas`.

**Cost.** That wait and one more audit, only if the window ends after the last comparison began. The saved progress has a new,
optional field.

**Limit.** Stalls extend this window, but unlike that of a block, a later fault does not start it again.

**Test.** `test_step_that_corrupts_a_copy_within_its_timeout_fails`, and tests/coordinator/test_simulated_late_steps.py in both directions.
