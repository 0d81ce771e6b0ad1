# A run with 70,000 files never started on real disks

**Found by:** an independent tester (a model).

**Symptom:** Every server logged "waiting for disk space" although no fault was active.

**Cause:** An image has one inode per 64 KiB, and its size ignored the number of files.

**Fix:** The sparse image grows with `workload.file_count`.

**Test:** `test_loop_disk_has_an_inode_for_every_shared_file` in `tests/faults/test_real_faults.py`.
