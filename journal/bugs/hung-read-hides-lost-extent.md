# A hung read ended the audit before a lost extent was reported

**Found by** a test that failed once on a loaded machine.

**Symptom.** A failed run lacked the `missing_replica` of an extent without any copy.

**Cause.** The audit returned as soon as it had stopped the read-back, and left that finding to the
placement poll, which could be late.

**Fix.** It first waits up to 5 s for the open under-replications. One more check did not suffice, because
a gap in the queries restarts an unversioned extent's heal window.

**Test.** `test_hung_reads_of_a_lost_extent_end_the_read_back` in `tests/audit/scheduler/test_hung_reads.py`.
