# Short outages of a server's machine add up unnoticed (J12)

**Found by** a model that read the journal.

**Symptom.** Ten outages of 0.9 s leave no fault and no stall, although together they exceed the 3.5 s that
a cluster adds to the heal window. A correct store could then heal too late.

**Cause.** A machine is `unreachable` only once the request for its report has timed out.

**Fix.** The monitor measures the time without contact whenever a heartbeat and the following report are both
late. Beyond 3.5 s in total, each such time is a stall of the machine, and extends its heal windows.
Cost: the time counts from the last heartbeat, so a window can be about 1 s too long per outage.

**Still open.** An outage of under 1.4 s can end before a heartbeat is late. At random times, the overestimate
of the others roughly makes up for that, but not for outages in step with the heartbeats or much shorter ones.

**What failed.** Four heartbeats a second lowered that limit to 0.425 s, and were reverted. An independent tester (a model) dropped
packets at the coordinator's own link for 0.3 s every 1.5 s. That counted as stalls of every server, and a heal that was 9 s late passed.
Heartbeats cannot tell which end of a link is down; the machines would have to probe each other.

**Test.** `test_short_outages_that_exceed_the_margin_together_are_recorded` and
`test_short_outages_leave_a_whole_heal_window` in `tests/coordinator/test_monitor.py`.
`test_outages_between_the_heartbeats_are_recorded` is expected to fail.
