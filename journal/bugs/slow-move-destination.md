# A slow move destination gave findings on another server

**Found by:** an independent tester (a model).

**Symptom:** While a spare with 2 s per sync received a replica, a restarted server of the same
group got thousands of `late_heal` findings. Clients timed out outside any fault.

**Cause:** Every round waited for the destination, so the heal copied 1 MiB per slow sync. The
destination is in no placement, so its fault opened no heal window and excused no timeout.

**Fix:** A round waits for the destination at most 0.1 s longer than for the others. While it is
busy, it gets no rounds. Their extents, paths and write fences are copied later, and the move
completes only after that. So a destination that stays slow under load completes when the load or
its fault ends. Dropping it instead would restart the move each time, and an overloaded machine
would never finish one.

**Test:** `test_stalled_move_destination_holds_up_no_write_and_misses_none` in
`tests/filestore/test_slow_disks.py`.
