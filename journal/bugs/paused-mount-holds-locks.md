# A paused mount made a correct store `inconclusive`

**Found by** an independent tester (a model), on GlusterFS and MooseFS.

**How it showed.** One mount was paused for 26 s of 36 s. "241 of 403 block writes outside faults and heal windows failed or timed out".

**Cause.** The paused mount held a lock of the store, so the other mount's calls on that file timed out. A client's fault excused only its own host.

**Fix.** Until `operation_timeout` after a mount's pause, the failures of other hosts count like those during another server's fault:
against `max_unchecked_fraction` of all calls, in place of `max_error_fraction`. They are not excused, because a store that hangs for another reason looks the same.
So a run in which over a tenth of all calls fail that way, like the tester's, is still `inconclusive`, and the reason names the pause.

**Cost.** More failures are tolerated during such a pause. They are counted as `fault_on_other_server`.

**Test.** `test_errors_while_another_mount_is_paused_are_indirect` in `tests/coordinator/test_undisturbed_outcomes.py`.
`test_timeouts_during_a_pause_of_another_mount_are_unobserved_whatever_their_cause` runs both twins in the simulation: a lock that the
pause holds, and a hang of the same length. Both are `inconclusive` without a finding. So this is a limit in `docs/promises.md`, and no open bug.
