# A late heal of a silent host's write passed

**Found by** an independent tester (a model).

**Symptom.** A relay was paused, and its client went on with its plan. One copy got an acknowledged write four heal windows late, and
the run passed.

**Cause.** Only an outcome queued a block. When the outcome reached the log, the copy had healed.

**Fix.** The recheck service reads the blocks of a silent host's writes that have no outcome, and holds those with unequal copies.
The coordinator reads these twice, rules out faults and moves, and saves the contents with a generation that is a heal window old.
When the outcomes arrive, a saved copy is a finding if a write that was acknowledged before that generation had replaced its content.

Queuing the intents for the usual comparison would not do. Once the host is dropped, the judge dates its outcomes by their arrival,
so the block is never quiescent. The rule therefore uses the calls' own times, from the operation index.

**Cost.** Up to 2,000 more cached reads per second and server while a host is silent. They become rarer while nothing changes.

**Limits.** The reads begin 1.5 s into the silence. At most 1,024 records are kept, and further ones count as `recheck_limit`. Only stale and
missing copies are judged this way: the lookup returns a block's recent operations, which cannot prove that no call explains torn bytes.

**Tests.** `test_late_heal_of_a_write_of_a_silent_host_fails` and `test_heal_window_of_a_silent_hosts_write_begins_at_its_reply` in
tests/independent/test_temporary_replica_states.py.
