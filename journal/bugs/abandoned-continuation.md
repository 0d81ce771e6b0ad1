# A continuation's failed verification was forgotten

**Found by** an independent tester (a model).

**Symptom.** `--continue-from` reported a corrupt replica, and the store repaired it. A second continuation then passed, if the first
had been interrupted, or if b78b5ee had made the earlier run.

**Cause.** The failure was copied to the earlier run's directory only after the final verdict. It also needed equal resolved
contracts, and their defaults have changed.

**Fix.** The verification writes its results to `verify-*` in the earlier run's directory from its start. They are copied to the
continuation after the verdict, and remain in the earlier directory if that is `fail`. A link in the other direction would be lost
with the abandoned directory. Equal `[contract]` tables now count as equal settings.

**Cost.** An abandoned continuation leaves a small `verify-*` directory, which has no effect without an unwaived finding.

**Test.** `tests/independent/test_abandoned_continuation.py`.
