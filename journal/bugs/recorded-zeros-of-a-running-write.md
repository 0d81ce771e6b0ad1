# The zeros of a running write were a finding after a relay's pause

**Found by** an independent tester (a model), in the fix for [heal deadlines during an outage](deadline-during-a-checker-outage.md).

**How it showed.** A correct store zeroed one copy during each write. With a read-heavy load and a relay paused for 14 s, the run
failed with `replica_mismatch`.

**Cause.** Recorded zeros count only if no write overlaps the record. That was checked against the block's latest 24 operations, which
no longer included the write.

**Fix.** Before it reports zeros, an absent copy or invalid bytes, the coordinator asks the judge for every write of the block since the
acknowledged one (`GET_WRITES_SINCE`). Requiring that write to be still legal would have been simpler, but would miss overdue zeros that
are overwritten before the outcomes arrive.

**Cost.** One more lookup for each such finding. The record is dropped if the block has more than 512 later pages in the log, or one is lost.

**Test.** tests/independent/test_recorded_zeros.py, in both directions.
