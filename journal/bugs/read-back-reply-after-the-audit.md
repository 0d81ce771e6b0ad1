# A reply that came after the audit's end was not judged (N5)

**Found by** an independent tester (a model).

**Symptom.** A read-back timed out, its repetition succeeded, and the audit ended before the corrupt
reply to the first read arrived.

**Cause.** The audit collected only the late replies that the client hosts already had.

**Fix.** A host reports its abandoned reads, and the audit waits for them unless the run has failed.
Cost: a read that never returns delays the verdict by `audit.final_timeout`.

**Test.** `test_audit_waits_for_the_reply_to_an_abandoned_read` in
`tests/audit/scheduler/test_closing_order.py`.
