# A crash during the drain excused a call that never returned

Found by an independent tester (a model).

**How it showed.** One write never returned. With a SIGKILL of the relays during the drain's wait, the run passed.

**Cause.** Every open event of a client host or a server counted as a fault without an end, also a crash that lasted one
poll. The drain then ended at once, and recorded no call.

**Fix.** A call is excused only by a planned fault that is still open, by a lost host, or by a server that has been down
for a whole wait. A server's crash restarts the wait, a limited number of times.

**Cost.** With an overdue call, a host or server that is lost during the drain delays it by up to `operation_timeout` plus 20 s.

**Tests.** `test_unplanned_crash_does_not_end_the_wait_for_overdue_calls` in tests/workload/test_overdue_calls.py, and
`test_call_that_never_returns_rules_out_pass_after_a_crash_in_the_drain` in tests/coordinator/test_simulated_overdue_calls.py.
[The death of the client itself](dead-client-hides-overdue-call.md) had another cause.
