# A repair by the read-back counted as a late heal

**Found by** an independent tester (a model).

**Symptom.** A store that never heals, but repairs on a read, passed with a waiver of `late_heal` only.

**Cause.** The watch for late heals went on during the read-back, and replaced each `replica_mismatch`
that the read had repaired.

**Fix.** `ClientReadTimes` records when the audit last read each file through a client. A copy, or an
under-replicated extent, that is right only after such a read keeps its finding.

**Test.** `test_repair_by_the_read_back_is_no_late_heal` in
`tests/audit/scheduler/test_heal_deadlines.py`.
