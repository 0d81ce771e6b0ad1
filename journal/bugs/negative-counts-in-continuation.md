# A continuation reported -605 unknown writes

**Found by.** An independent tester (a model).

**How it showed.** The earlier run had lost a client host, which returned before the continuation.

**Cause.** The continuation subtracts the judges' counts at its start. The host then journaled its old
outcomes, and the count of unknown writes fell below that baseline.

**Fix.** The baseline shrinks by the writes that have got their outcome since, and no difference is negative.

**Test.** `test_late_outcomes_of_the_earlier_run_are_not_subtracted` in
`tests/coordinator/test_continuation_state.py`.
