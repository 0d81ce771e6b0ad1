# The death of `files-N` excused a call that never returned

Found by the model that fixed [the same bug of block clients](dead-client-hides-overdue-call.md).

**How it showed.** In the simulation, one sync of a scripted file never returned. After a SIGKILL of `files-N`, a stop
with `--resume`, or the loss of the host, the run passed.

**Cause.** The coordinator asked for blocked calls only after the final audit, and only the live processes.

**Fix.** `files-N` tracks the timeout of each call to the store, and reports its overdue calls with every poll. The
coordinator applies `ExpiredCalls`, the rule of the block clients, and saves the result until the verdict. The expired
calls of a process that no longer answers are added to the open calls of the live ones.

**Cost.** A slow store is `inconclusive` if the process dies after the load while a call is past its timeout, or in the
load more than 20 s after the timeout. Faults and, in the load, heal windows do not count towards that time. A call
that dies earlier cannot be told from a slow one, and is excused.

**Tests.** `test_blocked_scripted_call_rules_out_pass_after_*` and
`test_slow_scripted_call_does_not_prevent_pass_after_a_resume` in tests/coordinator/test_simulated_overdue_calls.py.
