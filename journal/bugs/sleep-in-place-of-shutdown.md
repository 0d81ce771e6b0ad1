# A sleep stood in for an orderly shutdown

**Found by** a model that read the journal.

**Symptom.** The reference store replayed its log at the start of `verify`, and so repaired a changed
byte before the audit.

**Cause.** The run only slept for 1.5 s before it killed the servers, which a slow disk defeats.

**Fix.** Already fixed: the coordinator calls each server's shutdown method after the verdict, and waits
for its reply.

**Test.** `test_verify_finds_damage_in_the_last_written_block` in `tests/end_to_end/test_evidence.py`.
