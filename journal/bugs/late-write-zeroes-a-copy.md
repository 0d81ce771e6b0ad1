# A copy that a late write invalidated got no heal window

**Found by** an independent tester (a model).

**Symptom.** A correct store zeroes one copy with each write, and fills it 2 s later. Failed writes that landed within
`late_write_window` gave 13 `late_heal`.

**Cause.** An unfenced write excused mixes and disagreements, but not a zeroed or absent copy.

**Fix.** It excuses those too, if another copy has data, until [the same deadline](half-applied-write.md). A first version looked
for the unfenced write only in the second of two observations. That left 5 false findings, where the fence and a new write had come
between them.

**Cost.** A really missing copy of such a block is reported only after the fence.

**Test.** `test_unfenced_write_may_zero_a_copy` in tests/audit/recheck/test_heal_deadlines.py.
