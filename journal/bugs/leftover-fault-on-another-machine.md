# A leftover fault on another machine of a cluster went unnoticed

**Found by.** An independent tester (a model).

**How it showed.** A server's hook failed to undo a fault. The campaign started its next seed, which got false
`late_heal` findings. `clean` was refused, but only after the other machines had deleted the store's files and the
journals, and then no command undid the fault.

**Cause.** Every guard read only the fault records of the coordinator's machine. `minimize` had no guard.

**Fix.** `has_leftover_faults` also asks the other machines through etcd, if the verdict has an open planned fault or
the run has not finished. `campaign`, `minimize`, `finish`, `clean` and `--continue-from` use it. The timeline alone
would not do: a fault that lasts forever stays open there, although its agent undoes it on exit.

**Cost.** A few seconds per such command. If a machine does not answer for 60 s, a campaign stops, `clean` deletes
nothing, and `finish` prints the old verdict.

**Test.** `tests/independent/test_cluster_commands.py`, and `test_minimization_stops_when_a_fault_was_not_undone`.
