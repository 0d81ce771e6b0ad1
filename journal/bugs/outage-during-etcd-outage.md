# A server's outage during an etcd outage was recorded too late

**Found by:** an independent tester (a model).

**Symptom:** While etcd had no quorum, a machine with several nodes failed. A correct store got 31
`missing_file` findings, or ended `inconclusive` for errors outside faults.

**Cause:** The monitor waited until each event was durable before it began the next one, or polled
again. Only the machine's first node got its event in time.

**Fix:** A poll changes the timeline in memory, and a second task saves the polls in order. A
confirmation still waits until its poll is durable.

**Test:** the case `etcd_down` in `tests/independent/test_unrecorded_outages.py`.
