# A judge's crash dropped the open heal deadlines

Found by an independent tester (a model).

**How it showed.** A copy healed 10 s late. The run passed if its shard's judge was killed just after the load.

**Cause.** The recheck queue lives in the judge process. Its successor got only later writes and the reported blocks, so nothing
read the stale copy before the final audit.

**Fix.** The coordinator gives a new queue the lost one's held blocks, and the blocks that changed within the last heal window,
which it gets from the judge. Above 65,536 of those in all, it takes the ones that the lost queue had not read yet.

**Cost.** One scan of the shard's changed blocks, and one more read of them, for each new queue.

**Tests.** tests/audit/recheck/test_lost_queue.py, and `test_late_heal_is_reported_after_a_crash_in_the_heal_window` in
tests/independent/test_crashes_after_the_load.py.

For a judge and a client host that stop together, see [the later fix](late-heal-with-a-stopped-judge.md).
