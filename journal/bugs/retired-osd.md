# A Ceph OSD that is down and out failed the preflight check

**Found by** an independent tester (a model), as a lead.

**Symptom.** With one of four OSDs down and out, every object had three copies, but `run` exited with 2.

**Cause.** The preflight check requires readable storage on every server of the OSD map.

**Fix.** An adapter can name servers in `list_unused_servers`, and `cephfs` names the OSDs that are down and out.
Omitting them from `get_server_names` was rejected: that renumbers the others, so faults would hit the wrong OSDs.

**Test.** `test_osd_that_is_down_and_out_needs_no_storage`, on a real cluster.
