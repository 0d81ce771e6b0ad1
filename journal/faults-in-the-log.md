# Faults and stalls in every shard's log

**Problem.** A rule for heals can be a function of the log only if the log has the faults. They were in the coordinator's timeline,
in run seconds, which stand still while it is down. A fault's end was the time at which the coordinator learned of it: in the
simulation, a pause of 4 s made it 3.91 s late, and a late heal could pass. The error is now under 0.05 s.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| The record | One kind, `MESSAGE`, with a typed MessagePack payload, ordered like any record without times. The kernels changed by one condition | A fixed layout per record type: intervals have lists of servers, and a few updates a second need no kernel |
| Who writes | The coordinator, one update with all changes | The agents: 400 more journal clients, on the machines that are killed and cut off |
| The agent's time | After the final status, the coordinator asks for the fault's ages, and bounds them by that round trip | An age in the status. That reply waits in the socket of a paused coordinator, and its long poll gives no lower bound |
| How far a machine has reported | The time of the request, plus the report's age on the agent's clock, which each heartbeat carries | The arrival of a heartbeat, for the same reason. A poll each second would undo [the heartbeats' saving](one-coordinator.md) |
| Conversion to reference time | Samples on both sides of a time. If they agree within 0.1% of their distance, the time is estimated; else they are its bounds. One sample is saved for the successor | `judge/ordering/bounds.py` gives up after 120 s, and a pause that matters at a heal window of 10 minutes is longer |
| A silent machine | Its servers get their own watermark, until its `unreachable` fault is in the log and covers them | One watermark: any dead machine among 400 would stop all decisions |
| Open faults | One `end_time` for all of them, up to 11 s old | An entry per faulty server in each update: about 100 at full scale |
| Restarts | The successor's first update lists every open fault, and ends the others | Logging only saved events: an outage of etcd would then hold back the ends |

## The coordinator's own link

A 5 s outage of that link gave every server an `unreachable` fault. Every heal window began again, so a heal that was 14 s late
passed, and the final audit was repeated. The machines already counted the gaps in their contact with etcd, for scripted files.

The first idea was to enter the faults as before, and to withdraw those of machines without a gap. That needs an undo in every user of
the timeline. It is also wrong by itself: if a partition leaves server C with etcd, and A and B with the coordinator, then C has no gap,
and A and B were never silent. So the decision is deferred instead, and only while the coordinator hears nobody at all. Confirmations wait
for it. With both scripts of the report, the late heal is now a finding, and the read-back is done 1.02 times.

If etcd runs only on the coordinator's machine, every machine has a gap, and the outage counts for all as before. Nothing there can tell it
from a failed switch.

## Still coarse

- A crash ends when the coordinator sees the process back. The agent does not time it.
- A fault that ended, and that a crashed coordinator had not appended yet, is late by that coordinator's downtime.
- After a new clock epoch or a reboot of the coordinator's machine, a time in the gap has the whole gap as its bounds.

All three only lengthen a window.

**Tests.** tests/coordinator/test_fault_log.py and test_simulated_fault_log.py, the isolation tests in test_monitor.py, and property 5
of every simulated run.
