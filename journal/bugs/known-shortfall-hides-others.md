# A known shortfall hid a new one from the gate

**Found by.** An independent tester (a model).

**How it showed.** The gate passed a release whose `upgrade` command failed, in a run that also had a shortfall of the
baseline.

**Cause.** `trials.json` kept only a run's first reason.

**Fix.** It keeps all, and the baseline must have the cause of each.

**Test.** `tests/independent/test_gate_shortfalls.py`.
