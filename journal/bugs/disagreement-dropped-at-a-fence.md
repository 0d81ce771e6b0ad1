# Copies that differed about an `unknown` write left the recheck queue at its fence

**Found by** an independent tester (a model).

**How it showed.** Failed writes stayed on one replica for 20 s, with a heal window of 3 s. 1 of 10 was reported, and some runs passed.

**Cause.** The queue keeps a block's deadline while its wrong content stays the same, so it offered the block with a generation before the fence.
For that generation the block was busy, and each copy was legal. It was dismissed, because a busy block's write queues it again. But the queue had got the fence already.

**Fix.** Unequal copies of a block without an open or unfenced write are not dismissed. A later offer has a generation after the fence.

**Cost.** Such a block is compared after each of its reads, for up to one heal window.

**Test.** `test_copies_that_differ_at_a_write_fence_stay_queued` in `tests/audit/recheck/test_heal_deadlines.py`.
