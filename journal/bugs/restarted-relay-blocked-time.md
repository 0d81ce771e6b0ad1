# A restarted relay counted no failures for deadlocked clients

Found by an independent tester (a model).

**How it showed.** Every write blocked for the last 20 of 30 s. With a SIGKILL of the relays early in that time, the run passed.

**Cause.** A relay estimates what a blocked client would have issued from the rate that it has measured. One that had never
seen an unblocked client had no rate.

**Fix.** A restarted relay assumes at least the scenario's rate. An unthrottled load has none, so it assumes 100 block
writes per second and client, which can be far too few.

**Test.** `test_restarted_relay_counts_the_requests_of_blocked_clients` in tests/workload/test_overdue_calls.py.
