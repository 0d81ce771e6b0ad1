# `pending` hid `inconclusive`

**Found by.** An independent tester (a model).

**How it showed.** 206 of 254 writes failed outside faults, and a replica was unreachable. The run was
`pending`, and `verify` then passed without a note.

**Cause.** A pending audit outranked every shortfall, although no later audit can make up for the load or the
faults.

**Fix.** A finished run with such a shortfall is `inconclusive`. `verify` warns if the run's own verdict is
not `pass`.

**Test.** `test_error_limit_outranks_a_pending_audit` in `tests/coordinator/test_continuation_state.py`.
