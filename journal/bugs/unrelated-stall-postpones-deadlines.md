# A stall of an unrelated machine postponed all heal deadlines

**Found by** an independent tester (a model).

**Symptom.** A machine without any of the data was paused for 11 s. A copy on another one healed 9.5 s late, and the run passed.

**Cause.** All recheck queues used one start generation, whose heal window included the stalls of the most stalled machines.

**Fix.** The queues also offer the blocks that would be overdue without any stall, with their positions. The coordinator gives each
the latest generation whose window has ended on the block's own servers, and compares it if that generation follows its write.

**Cost.** One cached placement lookup per pass, while a stall is within the last heal window.

**Test.** `test_stall_postpones_only_the_deadlines_of_its_own_servers` in tests/audit/recheck/test_heal_deadlines.py.
