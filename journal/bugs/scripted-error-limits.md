# The error limit missed failed reads of scripted files, and faults diluted it

Found by two independent testers (models), one with a FUSE store and one from reading the code.

**How it showed.** Without a fault, a third of the observations failed with `EIO`, and the run passed. And the steps
that failed outside faults were divided by all steps, so a run that is mostly in faults allowed many times 2%.

**Cause.** A failed observation was only a count, without a time, so only the 50% limit applied. Nothing counted the
steps outside faults.

**Fix.** The log now has each observation that the store failed, and it is excused like a failed step. One that races
with a rename or a deletion is left out, since NFS and GlusterFS may answer `ESTALE` then. A second ratio has only
the calls at times without any fault, in both of its parts, with the blocks' minimum sample of 500. Stalls excuse
a failure if they took half of `operation_timeout`. In the new ratios, any stall excuses a timeout that it overlaps: on a
saturated disk, 40 of 1,972 fault-free steps of the correct store had timed out during shorter ones.

One exact ratio would need the servers of every script at every time. That was rejected: a placement query per script
is expensive on MooseFS, and is a lookup that can heal on GlusterFS. So if some server is in a fault throughout a run,
only the first ratio applies.

**Format.** A log entry has one more field, at its end. Older logs are read as before.

**Test.** `test_failed_reads_are_limited_outside_faults` and `test_steps_during_faults_do_not_dilute_the_errors_outside_them`
in `tests/coordinator/test_simulated_file_errors.py`.
