# `pass` did not mention listed faults that never ran

**Found by:** an independent tester (a model).

**Symptom:** A scenario listed 7 faults. Six were due after their phases, the prefill and the final
audit, had ended. The run passed without a word about them.

**Cause:** Only the load has a planned length, so faults of other phases counted only once they had
started. Up to 10% of the load's faults could also be missed in silence.

**Fix:** The verdict's reasons give the number of listed faults that were never started. Those
outside the load still do not count for `verdict.min_fault_fraction`, because a faster store would
then get a worse verdict. A fault that was started but never confirmed already had a warning.

**Test:** `test_fault_whose_phase_ends_before_its_time_is_counted` in
`tests/faults/generator/test_schedule.py`, and
`test_verify_judges_a_server_whose_fault_outlasted_the_run` in
`tests/end_to_end/test_fault_outcomes.py`.

A fault stays unconfirmed if its agent dies while applying it. It is undone, named in a warning, and
not counted: `test_fault_is_untested_if_its_agent_dies_before_applying_it` in
`tests/faults/test_own_nodes.py`.
