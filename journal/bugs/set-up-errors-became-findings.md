# Four set-ups gave findings on a correct store

**Found by** two independent testers (models).

**Symptom.** An unmounted `posix` replica disk gave `missing_replica`. A plugin's ENOENT for its own
file in the run's directory gave `missing_file`. 256 KiB blocks on ceph-fuse gave `torn_block` in some
runs. Immutable files gave `unreadable_block` in `verify`.

**Cause.** In that order: a bare mount point looked like an empty replica; any name with the run's
directory counted; the request size of ceph-fuse was not known, and the racing check often misses it;
reads opened files with `O_RDWR`.

**Fix.** A scanner records the mount point under which it saw the run's directory, and the replica is
unavailable if both are gone. Only the file's own name or its directory's counts. ceph-fuse is limited
to 128 KiB. A client opens files for reading only, until its first write.

**Test.** `tests/targets/test_set_up_errors.py` has one for each.
