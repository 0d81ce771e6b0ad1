# A paused coordinator missed a server's outage

Found by an independent tester (a model).

**How it showed.** On a cluster, a server was cut off, and the coordinator got SIGSTOP for 12 s just afterwards. The store's
listings were incomplete during the outage, which is legal, and the run had 41 `missing_file` findings.

**Cause.** Scripts go on for their lease. That time counts as unobserved around a crash of the coordinator, but a pause had no event.

**Fix.** A coordinator that has not run for over 3.5 s enters that time as an event `unreachable` of itself.

**Cost.** As for [a crash](unobserved-scripted-calls.md), replies that only an outage permits are excused for 3.5 s on each
side of the begin of the pause.

**Tests.** tests/coordinator/test_own_pauses.py, and tests/independent/test_paused_coordinator.py.
