# A campaign omitted a run that failed in `run --resume`

**Found by.** An independent tester (a model).

**How it showed.** `status` of the campaign stayed `inconclusive`.

**Cause.** It reread an ended run only after a failed `verify`.

**Fix.** It also rereads each run that had neither passed nor failed.

**Test.** `tests/independent/test_gate_shortfalls.py`.
