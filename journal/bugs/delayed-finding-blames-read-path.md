# A delayed finding blamed the read path

**Found by** an independent tester (a model).

**Symptom.** Corrupt reads during a server's fault reached the coordinator after the heal window. Their
findings said `read_path`, although the stored bytes had been wrong.

**Cause.** The investigator asked whether the replicas were healing now, and not at any time since the
read.

**Fix.** It compares the heal deadline with the time of the read, which it derives from the read's
position. If a heal may lie between, the location is `unknown`.

**Test.** `test_heal_since_a_delayed_read_may_have_repaired_its_bytes` in
`tests/audit/evidence/test_investigator.py`.
