# A coordinator restart dropped the open heal deadlines

**Found by** an independent tester (a model).

**Symptom.** A copy healed 9 s late. The run passed if the coordinator was killed just after the load.

**Cause.** A coordinator that had seen no load confirmed no overdue block. It also lacked a generation
that was a heal window old, which a comparison needs.

**Fix.** The recheck totals in the metadata store include up to 16 generations of the last heal window.
A coordinator that finds them continues to enforce the deadlines.

**Test.** `test_heal_deadline_is_enforced_after_a_coordinator_restart` in
`tests/independent/test_late_store_changes.py`.
