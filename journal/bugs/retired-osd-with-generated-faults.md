# A Ceph OSD that is down and out blocked the fault generator

**Found by** an independent tester (a model), on a real cluster.

**Symptom.** With `[fault_generator]`, `run` exited with 2 if that OSD had no hooks, or could not be started. Otherwise it started the OSD. `[[faults]]` without `nodes` had the same problems.

**Cause.** Only the preflight check called `list_unused_servers`.

**Fix.** A server's machine may be unable to query the cluster, so the plan stores the indexes of such servers in `RunSpec.retired_servers`. They get no capabilities, are no random victims, and are not started. All indexes stay as they were, and without such a server a seed draws the same faults. A server that a fault names in `nodes` or `sides` is treated as before.

**Cost.** `run.json` has one more field, which is empty for earlier runs. An OSD that returns during the run gets no faults. A `count` of all servers hits only those in use.

A second tester found that a fault whose `count` exceeded the other servers then ended `inconclusive`. Such a run now retires no server.

**Tests.** `test_osd_that_is_down_and_out_needs_no_hooks`, on a real cluster, `test_random_victims_exclude_a_retired_server` and `test_unused_server_is_retired_unless_a_fault_names_it`.
