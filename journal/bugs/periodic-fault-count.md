# A periodic fault that divides the duration gave `inconclusive`

**Found by:** two independent testers (models).

**Symptom:** With `every = "2s"` and `duration = "8s"`, a correct store got "only 3 of 4 planned
faults were carried out".

**Cause:** The verdict counted repetitions up to the measured length of the load, about 8.03 s. The
schedule stops before `duration`. The two also rounded differently: 3 × 0.7 is below 2.1 in floating
point.

**Fix:** The count ends at `duration`, and both use `count_occurrences`.

**Test:** `test_planned_count_equals_the_scheduled_count_after_a_longer_load` in
`tests/faults/generator/test_schedule.py`.
