# A paused client host caused false replica mismatches

**Found by** an independent tester (a model).

**How it showed.** With the `mirror` adapter, a client host was paused for 25 s. The correct store got 9 to 23
`replica_mismatch` findings, on blocks whose write call was still running.

**Cause.** After 10 s the judges drop a silent host, and its running writes became `unknown`. The audit takes
a block with only unknown writes for quiescent, and reports a difference that outlasts a second heal
window. A client that replicates its own writes was paused between two replicas.

**Fix.** A dropped host's writes stay open in the judge. They end with their outcome when the host returns, and
become `unknown` when their writer is closed or the host has lost its spool. Every writer is closed before
the final audit. A replica with overwritten content is still reported during the load, as on any busy block.

Adding the faults of client hosts to the heal deadlines was rejected: it would extend every replica set's
window, and miss a pause that is not in the timeline.

**Test.** `test_write_of_a_dropped_host_is_open_until_its_process_has_ended` in
tests/judge/ordering/test_slow_path.py.
