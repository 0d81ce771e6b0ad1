# `slow_disk` and `fill_disk` could not overlap on real disks

**Found by:** an independent tester (a model).

**Symptom:** `slow_disk` on a full disk failed with ENOSPC. A `kill` of a slow and full server was
never undone.

**Cause:** The delay was the content of a file on the node's disk, which was written again after
each change.

**Fix:** The delay is the target of a symbolic link, which needs no data block. It is also set after
every change, so that a power loss cannot bring back a delay that has ended.

**Test:** `test_full_loop_disk_can_be_slowed_down_and_its_server_restarted` in
`tests/faults/test_real_faults.py`.
