# A fault that began after a wrong read could waive it

Suspected by an independent tester (a model), and reproduced in the simulation.

**How it showed.** A corrupt read was followed by a journal outage of 8 s, and a rebalance began 5 s after the read.
The finding was reported after the outage. A waiver for `action = "command"` covered it, and the run passed.

**Cause.** A finding lists the last faults at the time of its report, and attribution looked only at their ends.

**Fix.** A finding from a read has `reply_seconds`, and a planned fault that began later is no possible cause. A
scripted file's observation has that time already. For blocks, the coordinator samples the reference clock twice a
second while a waiver names an action, and takes the first sample after the read. So a fault that begins within half a
second after a block's read can still waive it.

Subtracting the read's position from the current one was tried first. The reference clock jumps ahead at a failover,
which would have put a read before the fault that caused it.

**Test.** `tests/coordinator/test_simulated_waivers.py`, for blocks and for scripted files, with the fault before and
after the read.
