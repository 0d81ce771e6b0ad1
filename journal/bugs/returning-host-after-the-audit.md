# A lost client host that returned after the audit hid lost writes

Found by an independent tester (a model).

**How it showed.** On a cluster, the store acknowledged some writes of one host and dropped them. The host was paused before it had journaled
them, and the drain gave it up. It continued after the audit, and journaled the acknowledgements. The run passed.

**Cause.** The audit had accepted the old content for writes without an outcome, and only a fault of the store made it repeat.

**Fix.** If the drain has lost a host, the coordinator saves a position before the audit. Before the verdict, the blocks whose history has changed
since are compared and read back again, until no more change.

**Cost.** With a lost host, the closing probes' blocks are audited twice.

**Test.** tests/audit/test_late_outcomes.py. The tester's cluster run now fails too. It takes over a minute, and is not in the suite.
