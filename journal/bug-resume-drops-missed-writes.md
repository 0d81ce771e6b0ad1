# A late heal passed after the coordinator and the judges restarted together

**Found by** an independent tester (a model).

**Symptom.** A server missed writes for 8 s, and ten of them healed 18 s after its return, with `heal_window = 5`. The run
passed after Ctrl-C and `run --resume` near the deadline, or after SIGKILL of the coordinator and the judges.

**Cause.** The queue is only in a judge, and its held list only in the coordinator. A new queue got the writes of the last
heal window. The missed writes were older, although their deadline counts from the end of the fault. The comparison of the
whole server, which should cover them, ended 4 MiB after the deadline.

**Fix.** That comparison now [goes on for up to 256 MiB](bug-slow-rebuild-passes.md).

**Test.** tests/audit/recheck/test_requeued_missed_writes.py, an expected failure, shows what remains for more data.
