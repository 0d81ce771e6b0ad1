# One kill failed the reference store on a tmpfs

**Found by:** an independent tester (a model).

**Symptom:** With a file of 512 MiB on a tmpfs, one `kill` gave over 10,000 `late_heal` findings.

**Cause:** For each healed extent the server asked `lseek(SEEK_HOLE)` whether it was allocated. That
call scans up to the next hole, which took milliseconds in a dense file. The event loop blocked, the
primary dropped the follower, and the heal started again. The emulated quota had the same call.

**Fix:** `File.has_hole` asks `SEEK_DATA` for each allocation unit of the range, so its time depends
only on the range. Both callers use it.

**Test:** `test_hole_check_does_not_scan_beyond_its_range` in `tests/runtime/test_disk.py`.
