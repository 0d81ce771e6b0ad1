# The slow path dropped content changes

**Found by** a model, from reading the code, and shown with a scripted log.

**Symptom.** Under `regular`, a fenced write disappeared, and only a read of a dropped host showed that. The judge emitted no event.

**Cause.** The slow path returned only violations. Its replay also lacks the fences of whole writers.

**Fix.** A late read that began after the block's last change is compared with the main judge's last read, and with the other
late reads. The usual rule for heal windows decides.

The first fix did not retain the late read, so a read after its arrival was not compared with it. The judge now stores its begin
with the version that it returned. That expires no other version: the slow path's replay does that. The checkpoint format is unchanged.

A change was still missed if the block was written before the late read arrived, because the judge then has forgotten the last read.
The slow path now looks in its replay window for successive reads that differ, and gets all writes of such a block from the log. It
emits a change if both contents were legal, and every write had ended or been fenced before both reads, or began after both.

The first version of that could cause a false finding. The index does not list intents by block, so a lost host's write was invisible,
although it restarts the heal window. Now the block must have no open write, and the last close or fence of any writer counts as a write.

In 400 random logs of 12 blocks, every change agreed with the true times of the calls. The new and the earlier comparison together
found 547 of the 657 blocks that the judge finds without the drop, and 15 more.

**Cost.** Under `regular`, one more sort of the replay window, and up to 128 pages for each of 32 blocks with differing reads.

**Still open.** The change of a rewritten block is missed if any writer was closed or fenced since one heal window before the reads,
the block has an open write, the other read precedes the replay window, or those limits are reached.

**Tests.** tests/judge/ordering/test_late_content_changes.py, in both directions.
`test_late_read_of_a_rewritten_block_is_compared_after_a_writer_fence` is expected to fail.
