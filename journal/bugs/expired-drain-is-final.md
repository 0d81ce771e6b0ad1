# An outage during the drain ruled out `pass` for good (F11)

**Found by:** an independent tester (a model).

**Symptom:** After the outage had ended, `--resume` still gave `inconclusive`.

**Cause:** An expired drain was recorded as complete, so no later coordinator tried it again.

**Fix:** The next coordinator repeats an expired drain.

**Test:** `test_next_coordinator_repeats_an_expired_drain` in `tests/coordinator/test_phases.py`.
