# A campaign started a run while the store was healing

**Found by** a model that read the code. The test then reproduced it.

**Symptom.** A run was killed just after a fault. The next seed started 10 s before the end of that heal window, with
no record of the fault. No false finding was shown.

**Cause.** The campaign checked only for faults that were still in effect.

**Fix.** It waits for the rest of the heal windows in the last status of the crashed run.

**Cost.** At most one heal window per crashed run on an external store.

**Test.** `test_next_seed_waits_for_the_heal_window_of_a_crashed_run`.

**Gap.** An independent tester (a model) found that the first version ignored faults from `stamphunt fault`, because they are
not planned. Unplanned events of servers and of the metadata service now count:
`test_next_seed_waits_for_the_heal_window_of_an_external_fault`.
