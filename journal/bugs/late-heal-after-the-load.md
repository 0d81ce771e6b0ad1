# A heal deadline after the end of the load was not enforced

**Found by** an independent tester (a model).

**Symptom.** With `heal_window = 10s`, a replica healed 17 s after its server's return. The run passed
if the load ended before the deadline, although `heal_times.max_seconds` said 20.

**Cause.** The recheck queues offered overdue blocks only during the load, and the final audit reads
nothing until a whole window after the drain.

**Fix.** A coordinator that has run the queues during the load keeps them, their generations and the
confirmation of overdue blocks running during every later audit. Only the scrub of all data stops. The
tester's case now fails with `late_heal`.

**Test.** `test_heal_deadline_that_falls_after_the_load_is_enforced` in
`tests/audit/scheduler/test_heal_deadlines.py`.
