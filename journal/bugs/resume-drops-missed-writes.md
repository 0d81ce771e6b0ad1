# A late heal passed after the coordinator and the judges restarted together

**Found by** an independent tester (a model).

**Symptom.** A server missed writes for 8 s, and ten of them healed 18 s after its return, with `heal_window = 5`. The run
passed after Ctrl-C and `run --resume` near the deadline, or after SIGKILL of the coordinator and the judges.

**Cause.** The queue is only in a judge, and its held list only in the coordinator. A new queue got the writes of the last
heal window. The missed writes were older, although their deadline counts from the end of the fault. The comparison of the
whole server, which should cover them, ended 4 MiB after the deadline.

**Fix.** A new queue gets the blocks that changed since a heal window before the earliest fault of an unverified server.
That position is estimated from the oldest saved generation, so no format changes. With more than 65,536 blocks, the start
moves to the fault's begin, and then to the last heal window, as before. The comparison also
[goes on for up to 256 MiB](slow-rebuild-passes.md). By itself, that found 4 to 10 of the ten blocks on a busy machine, with a limit of 5 s.

**Cost.** Up to two more listings of a shard's changed blocks for each new queue. The limit on the reads is unchanged.

**What remains.** Beyond that limit, or if the reference clock has jumped ahead between the fault's begin and the oldest
generation, only the comparison covers the older writes.

**Test.** tests/audit/recheck/test_requeued_missed_writes.py.
