# Placement queries failed while the first mount was down

**Found by** an independent tester (a model), on GlusterFS.

**Symptom.** A late heal passed while a fault killed the first mount. With that fault on the second mount, the run failed.

**Cause.** The `gluster`, `moosefs` and `cephfs` adapters sent every query through `mounts[0]`.

**Fix.** `select_query_mount` checks the mount of the last query, and tries the others after an error or 2 s. It keeps the new
mount, because a GlusterFS location's version counts the graphs of one mount. Cost, with several mounts: one `stat` per query,
or one more read of the mount's graph on GlusterFS.

**Limit.** Planning a run still needs the first mount, and `shard_mount` has no substitute.

**Tests.** tests/targets/test_query_mount.py, on all three real stores.
