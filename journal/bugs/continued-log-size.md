# Servers crashed on a full disk in a continued run

**Found by:** an independent tester (a model).

**Symptom:** After `--continue-from` with a higher write rate, `fill_disk` made the servers crash
with ENOSPC.

**Cause:** The size of a log segment follows the rate, but segments were preallocated only on an
empty disk.

**Fix:** Recovery extends a segment that is too short.

**Test:** `test_log_of_an_earlier_run_is_preallocated_to_the_new_segment_size` in
`tests/filestore/test_wal.py`.
