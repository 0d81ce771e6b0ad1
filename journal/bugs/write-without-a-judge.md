# A late heal passed if its write came while no judge had the shard

**Found by** a model that read the code. A simulated run reproduced it.

**Symptom.** A judge was paused. Just afterwards a copy missed a write for two heal windows, and healed before another judge had the shard. The run passed.

**Cause.** Only the shard's judge learned of a write. During a late pass, the coordinator read only the blocks of the last reply.

**Fix.** While a pass is late, the coordinator notes the length of the shard's log once per pass interval. A heal window later it reads the
acknowledgements up to that length, and treats their blocks like those of a silent host. The log only selects the blocks. The judges still
decide what a read proves, so a wrong selection causes no finding.

**Cost.** One empty journal read per pass interval of a late pass. After a heal window, also up to 4,096 records and two direct reads of their blocks.

**Open.** The fix fails if all judges are down. They serve the reference clock, so there is no generation, and nothing orders the end of the write
before the read. The log's order would prove it, but a saved read has only reference times, and changing that changes a stored format.
The case `judge_outage` of the test is expected to fail.

If the silent judge was the reference clock, the next generation follows the failover, so these writes are read late: by 1.5 s in one simulated
run, which missed a heal that was 1.5 s late. Cutting the log at its generation records would help, but would read records after every late pass.

**Test.** `test_deadline_of_a_write_is_enforced_while_no_judge_has_its_shard` in tests/audit/recheck/test_deadlines_during_outages.py.
