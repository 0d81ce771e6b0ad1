# An outage of etcd ended the final audit

**Found by** an independent tester (a model).

**Symptom.** etcd lost its quorum for 25 s in the final audit. The verdict was a final `pending`.

**Cause.** `audit.final_timeout`, at least 20 s, also ran while the checker's own services were down,
and expired before their timeout of 120 s.

**Fix.** The audit's deadline restarts while the watchdog waits for a service.

**Test.** `test_outage_of_the_checker_does_not_use_up_the_final_timeout` in
`tests/audit/scheduler/test_read_back.py`.
