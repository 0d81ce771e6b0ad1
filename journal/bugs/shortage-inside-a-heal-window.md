# A shortage of copies inside a heal window got only the rest of it

**Found by** CI, and an independent tester (a model).

**Symptom.** A CephFS rebalance left extents with two copies for a few seconds, shortly before an
earlier fault's deadline. That gave `late_heal` on a correct store.

**Cause.** `PlacementHistory` blamed any change during a heal window on the fault.

**Fix.** Already fixed: a copy that goes missing after the fault's end gets a heal window of its own.

**Test.** `test_only_a_copy_that_goes_missing_after_a_fault_gets_its_own_heal_window` in
`tests/audit/test_placement_history.py`.
