# A Ceph OSD that is down and out blocks the fault generator

**Found by** an independent tester (a model), on a real cluster.

**Symptom.** With `[fault_generator]`, `run` exits with 2 if that OSD has no hooks, or cannot be started. Otherwise it starts the OSD.

**Cause.** Only the preflight check calls `list_unused_servers`.

**Open.** No fix was attempted. A server's machine may be unable to query the cluster, so the run's plan would have to list such servers.

**Test.** `test_osd_that_is_down_and_out_needs_no_hooks`, which is expected to fail.
