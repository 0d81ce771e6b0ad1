# `fill_disk` never ended if `fallocate` reserved nothing

**Found by:** an independent tester (a model).

**Symptom:** On a file system that checks the free space but reserves none, as ZFS does, the fault
stayed in its first step, and SIGTERM did not stop the run.

**Cause:** The filler allocated until ENOSPC, which never came.

**Fix:** The filler fails once it holds more than the file system's capacity, and its error names
the hooks `fill` and `unfill`. Writing real data instead could take days on a production disk.

**Test:** `test_filler_fails_if_fallocate_reserves_no_space` in `tests/faults/test_real_faults.py`.
