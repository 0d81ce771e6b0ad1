# A coordinator's crash shortened a stall

**Found by** the generated simulation, with seed 806527.

**How it showed.** The servers' machine stalled for 1.5 s during a heal window, and the coordinator crashed during that stall. Six copies
that healed in time got a false `late_heal`.

**Cause.** A new coordinator counted stalls only from the saved run clock on. But the clock is saved four times a second, and a stall only
after the agent's next report. The part between the two was lost.

**Fix.** `Timeline.record_stalls` counts from the end of the saved stalls, at most 3 s before the saved clock.

**Cost.** Up to 3 s of a stall during a coordinator's downtime extend the heal windows, although the run clock stood still then.

**Test.** `test_unsaved_stall_counts_after_a_restart` in tests/faults/test_stalls.py, and tests/coordinator/test_simulated_stalls.py.
