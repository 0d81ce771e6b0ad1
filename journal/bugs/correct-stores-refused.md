# Correct stores were refused, or crashed the run

**Found by** an independent tester (a model), from public bug reports.

**Symptom.** GlusterFS with `features.uss`; CephFS after a pool was renamed, or with `inf` in the OSD
map's JSON; a store whose `statfs` gives zeros, or whose directory `fsync` or `SEEK_DATA` gives EINVAL;
a limit of 256 open files.

**Cause.** `snapd` counted as a brick. A mount names the pool as in its own, older OSD map. The three
calls are optional. Each client kept 256 idle descriptors whatever the limit.

**Fix.** Only members of a replica set are bricks. The pool's name is resolved to its ID, in earlier
maps if needed, and non-finite numbers are read as null. A size of 0 skips the space check, EINVAL from
the directory's sync is accepted, and without `SEEK_DATA` all is data. A client keeps at most a
sixteenth of `RLIMIT_NOFILE` idle.

**Test.** `tests/targets/test_set_up_errors.py` has one for each.
