# Stalls switched off the error limit (C7)

**Found by:** an independent tester (a model), and CI.

**Symptom:** A store that failed 40% of its requests passed on a machine with stalls.

**Cause:** Every call near a stall was excused, with no bound on the excused share.

**Fix:** Failures near stalls of under 1 s have the same limit as other failures. Longer stalls
still excuse failures, unless there are at least three and they cover over 75% of the calls.

**Cost:** A correct store that times out on a machine that stalls throughout the load is
`inconclusive`.

**Test:** `test_long_stalls_cannot_excuse_the_whole_load` in
`tests/coordinator/test_undisturbed_outcomes.py`.
