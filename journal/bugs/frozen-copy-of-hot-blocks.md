# A frozen copy of frequently written blocks passed (J25)

**Found by** an independent tester (a model).

**Symptom.** With an adapter without cached reads, a copy missed every write for four heal windows, and
the run passed.

**Cause.** The queue cannot read such a copy, so it never held the block, and each write postponed its
deadline.

**Fix.** The first write that was not read on all copies sets the deadline. Cost: one direct comparison
per heal window for each such block. Zeros on a block that is never quiescent still prove nothing.

**Test.** `test_frozen_copy_of_frequently_written_blocks_fails_the_run` in
`tests/independent/test_late_store_changes.py`.
