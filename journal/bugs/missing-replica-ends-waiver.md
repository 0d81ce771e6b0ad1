# A missing replica counted as a verified repair

**Found by** an independent tester (a model), as a regression of [an earlier fix](verified-repair-stays-waived.md).

**Symptom.** A waiver's `action` covered lost writes. One `verify` found those blocks missing, which another waiver covered.
They returned with the same damage, and the next `verify` failed.

**Cause.** The remaining damage held only findings that were attributed to an action.

**Fix.** Any other finding, detailed or counted, retains the known damage of its address and replicas. It does not restore
damage that an earlier verification found repaired.

**Cost.** With an `action` waiver, `verify` keeps 16 more bytes per counted finding.

**Test.** `test_missing_copy_does_not_end_the_waiver_of_its_damage` and
`test_missing_replica_neither_ends_nor_restores_a_waiver`.
