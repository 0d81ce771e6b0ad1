# A client's death excused a call that never returned

Found by an independent tester (a model).

**How it showed.** One write never returned. After Ctrl-C in the drain and `--resume`, or a SIGKILL of the client, the run passed.

**Cause.** The drain counted only the overdue calls of live clients, and nothing remembered the others.

**Fix.** Relays report each client's overdue calls with the age of the oldest. The coordinator saves those that have
missed their deadline, and removes them only when the client reports their completion. The deadline is
`operation_timeout` plus 20 s outside the store's faults and heal windows and the host's faults. In the drain it is
`operation_timeout` from the end of the last fault, because a death there cuts short a wait that `pass` needs. Counting that from the
heal deadline left most of the wait uncovered, as a second tester showed.

Counting every overdue call of a dead client was rejected: a client kill during a server's outage would make a correct
store `inconclusive`. A call that dies with its client before the deadline cannot be told from a slow one.

**Cost.** A store that takes longer than the timeout after its last fault is `inconclusive` if the client dies in the drain
before that answer, or in the load more than 20 s after the timeout. A relay's status has one entry per client.

**Tests.** tests/coordinator/test_simulated_overdue_calls.py, in both directions, and
`test_expired_calls_count_after_their_client_has_died` in tests/workload/test_overdue_calls.py.

[Scripted files](dead-process-hides-scripted-call.md) had the same bug.
