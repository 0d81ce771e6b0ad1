# An outage over the drain excused a call that never returned

Found by an independent tester (a model).

**How it showed.** One write deadlocked. Another server then had an unplanned outage of 23 s over the end of the load, and came
back. The run passed.

**Cause.** A server that had been down for `operation_timeout` plus 20 s counted as a fault without an end. The drain then ended, and the
clients were stopped with their calls.

**Fix.** The drain waits for such a server until 2 minutes after its failure, and then for its heal window. A call that had
missed its deadline before the fault counts in any case.

Comparing the call's servers with the fault's was rejected: on a mount, one server's outage can block calls to the others.

**Cost.** With overdue calls, a server that is lost for good delays the verdict by up to 100 s more.

**Limit.** An outage of over 2 minutes still excuses a call that hung less than `operation_timeout` plus 20 s before it.

**Tests.** `test_outage_of_another_server_excuses_no_blocked_write` in tests/independent/test_crashes_after_the_load.py, and
`test_unplanned_crash_does_not_end_the_wait_for_overdue_calls` in tests/workload/test_overdue_calls.py.
