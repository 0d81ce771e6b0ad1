# A run could pass after the last comparison reached its limit of repetitions

**Found by** a model, from reading the code. It was not shown in a whole run.

**Symptom.** If late outcomes followed each of the ten repetitions, their blocks were not audited, and nothing ruled out `pass`.

**Cause.** The loop ended in the same way at its limit as after success.

**Fix.** The limit adds a reason for `pending`.

**Test.** `tests/coordinator/test_audit_repetition_limit.py`.
