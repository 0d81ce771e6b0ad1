# A continuation omitted its verification's waived findings

**Found by** an independent tester (a model).

**Symptom.** The verification waived a corrupt copy, which the store then repaired. The continuation passed with no
mention of it.

**Cause.** The results of the verification were adopted only if it did not pass.

**Fix.** After its preflight check, the continuation journals them as its own findings. Those that equal an earlier
run's are not counted again.

**Cost.** They count for `max_count`. Their times are on the clock of the earlier run.

**Test.** `tests/independent/test_waived_verification.py`.
