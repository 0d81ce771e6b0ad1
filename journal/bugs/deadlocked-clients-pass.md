# A store that deadlocked every client passed

**Found by** an independent tester (a model).

**How it showed.** After a server kill at 10 of 30 s, the store answered no session of the load again, and
served new sessions. All 4 clients were blocked in 16 calls each. The run passed without a warning.

**Cause.** A call past its timeout counted as ended, so the drain did not wait for it. A client whose
outstanding requests are all overdue issues nothing, so it also produced no errors.

**Fix.** Each client publishes its overdue calls in its spool, and whether they block it.

- The drain waits for overdue calls until `operation_timeout` plus 20 s after the load and the last heal
  window. A call that remains makes the run `inconclusive`, unless a fault without an end explains it.
- Outside all faults and heal windows, the blocks that a blocked client would have issued count as failed.
  So a deadlock that ends before the load does is held to the same limit as errors.

The first run now gives `inconclusive`, with 4,974 of 9,741 writes failed and 64 calls never completed.

**Cost.** A run with a call that hangs ends later by that wait.

**Tests.** tests/independent/test_blocked_clients.py, with whole runs, and
tests/workload/test_overdue_calls.py, which also checks what is excused.
