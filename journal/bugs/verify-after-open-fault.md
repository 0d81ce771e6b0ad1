# `verify` stayed `pending` after the server was back

**Found by:** three independent testers (models).

**Symptom:** A run ended with an open fault: a `"forever"` kill, a machine that was lost during a
fault, or `fault begin` without `end`. Every `verify` then said that the server had not come back,
and read nothing.

**Cause:** `verify` loads the run's timeline, and nothing ended its open events.

**Fix:** `verify` ends a planned fault's event once the agent of its machine has no unfinished
fault, and the heal window starts then. It does not repeat the order, which would apply a fault that
had never arrived. Another tool's fault ends likewise on the reference store, whose servers `verify`
starts. On any other store only `stamphunt fault DIR end` can say so, which a waiting `verify`
accepts. A `verify` without `--host-config` no longer records a fault as undone that it has no hook
for.

**Test:** `test_verify_judges_a_server_whose_fault_outlasted_the_run` in
`tests/end_to_end/test_fault_outcomes.py`, and
`test_open_event_ends_for_verify_only_once_its_fault_is_undone` in `tests/faults/test_own_nodes.py`.
