# An unread copy did not count as the source of a heal

**Found by** an independent tester (a model).

**Symptom.** A correct store zeroes both secondaries with a write. A failed write landed late while the primary's scanner was paused,
which gave 5 `replica_mismatch`.

**Cause.** [Zeroed copies are excused](late-write-zeroes-a-copy.md) only if another copy has data, and a partial comparison lacked that copy.

**Fix.** A partial comparison assumes that an unread copy has data. So does its rule for copies that may be new.

**Cost.** Such zeros are reported only by a full comparison, or after the write fence.

**Test.** `test_unfenced_write_may_zero_all_readable_copies` in tests/independent/test_delayed_audit_queries.py.
