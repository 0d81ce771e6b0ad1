# A stale read was reported as a lost write in the stored bytes

**Found by** a run of `--bug stale_replica=1.0`, whose stored bytes are right: 1 or 2 of about 9,000 findings.

**How it showed.** Two writes overlapped, and a stale read gave them the wrong order, so the observer found the replicas wrong.
Such a finding is a `stale_read` that may be lost, unless a later write has replaced both. These were `lost_write`.

**Cause.** A batch of the heal rule's violations shared its latest position. A write after one block's read so counted as preceding it.

**Fix.** Each violation keeps its own position. Grouping by position would have cost one journal commit for each.

**Test.** `test_write_after_the_observation_does_not_make_a_stale_read_a_lost_write`.
