# A large `corrupt_disk` with 512 B blocks was not repaired in time

**Found by:** an independent tester (a model).

**Symptom:** 64 MiB of damage on one replica gave the bug-free store over 20,000 `corrupt_block`
findings.

**Cause:** Each round repaired a random sample of single blocks. Each block took several reads, a
reservation and a write on the event loop, so the server missed its pings.

**Fix:** A round takes damaged blocks in a row, and reads, compares and writes them by extent. Only
an extent with an unreadable sector is still read by block.

**Test:** `test_damaged_extent_is_repaired_without_a_read_per_block` in
`tests/filestore/test_slow_disks.py`.
