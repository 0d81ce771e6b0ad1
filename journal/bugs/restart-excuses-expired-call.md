# After a coordinator restart, a later fault excused an expired call

Found by a model that read the code.

**How it showed.** In the simulation, a write hung for 26 s without a fault. Then a server had a fault, the coordinator
crashed, and the client was killed. The run passed.

**Cause.** The coordinator saved the expired calls, but not which of them no later fault excuses. Its successor
counted the call's time again from the last fault.

**Fix.** That flag is part of the saved entry. It has no other cost.

**Test.** `test_later_fault_excuses_no_expired_call_after_a_coordinator_restart` in
tests/coordinator/test_simulated_overdue_calls.py.
