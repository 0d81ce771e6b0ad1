# `umount` was busy after two simultaneous power losses

**Found by:** an independent tester (a model), with seed 9210 of `independent-check.md`.

**Symptom:** The fault failed, and the run was `inconclusive`.

**Cause:** Unconfirmed. A child of another thread may have shared a descriptor of the disk until its
exec. In 2,771 power losses from four threads of one process, no `umount` was busy.

**Fix:** The `umount` is retried for 2 s. This was part of an earlier change.

**Test:** `test_power_loss_retries_the_unmount_of_a_busy_disk` in `tests/faults/test_real_faults.py`.
