# The gate made four wrong decisions

**Found by:** an independent tester (a model).

**Symptom:** It passed runs that were `inconclusive` because a waiver might hide a loss, and runs
that lacked evidence for another reason than the baseline's. It failed a waived defect that the
baseline lacked. With two baselines, its result depended on their order.

**Cause:** The gate ignored the doubts about waivers and the cause of missing evidence, counted
waived findings as new, and kept one baseline's count per seed.

**Fix:** Doubts about waivers stay. Missing evidence is excused only if the baseline has the same
cause. A waiver accepts its defect. Each seed has the highest count of all baselines.

**Test:** `tests/independent/test_gate_decisions.py`, and
`test_waiver_accepts_a_defect_that_the_baseline_lacks` and
`test_second_baseline_accepts_a_defect_in_either_order` in `tests/release/test_gate.py`.

**A regression, found by CI:** The change that compares every shortfall left "the run stopped before its
verdict" on runs without one, so the gate could not pass. The tests above show it.
