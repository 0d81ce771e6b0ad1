# Failures during a planned fault or its heal window could count as outside faults

**Found by.** CI, once, in `test_every_action_on_every_role_ends_with_pass`, at a load average of about 125 on 32 cores.

**How it showed.** The bug-free store was `inconclusive`: 27 of 231 block writes "outside faults" had failed.

**Cause.** A relay classifies a failure by the faults that it knows when it scans the spools, not by the time of the call. That
was wrong at both ends of a fault:

- A failure that it counted before it had learned of a planned fault stayed unexcused. The coordinator corrected the counts for
  unplanned faults alone.
- A failure from the end of a heal window was counted when the window had closed.

The first was suspected for the CI run, but its history points to the second. Faults, heal windows and stalls covered every call
until 22.9 s, when server 0's window closed. Calls on all five replica sets timed out from about 22 s to 23.5 s, around the kill
of server 3. Two of those sets have server 0 and not server 3. The stall monitor recorded nothing then, and the logs do not show
why they were slow.

**Fix.** The coordinator also corrects the counts from the begin of a planned fault, for its servers and hosts. A relay keeps a
fault for 1.5 s after its heal window, as it already did after the operation timeout.

**Cost.** Failures of those servers and hosts in the 1.5 s after a heal window, and in the one-second sample in which the fault
begins, do not count towards `max_error_fraction`.

**Tests.** tests/coordinator/test_late_fault_notice.py, and `test_errors_are_excused_until_those_of_the_heal_window_are_counted`.
