# A clock that steps and steps back can cause a false finding

**Open.** Found by a model, from reading this journal.

**How it shows.** If a host's clock jumps and returns between two exchanges with the reference, a call in between gets a
wrong interval, and a legal read can look stale.

**Cause, and why it is open.** Both exchanges are the same as with a steady clock, so no rule can detect it. Using only causal bounds
would avoid it, and would hide every stale read within about half a second. The test's log is, byte for byte, that of a real stale
read on a steady clock, so any rule either reports both or misses both. More exchanges only shorten the excursion that is needed,
and a machine's other clocks derive from the same counter. `CLOCK_MONOTONIC_RAW` never goes back, so it takes a jump followed
by an equally long stop. Such a finding has the basis
`estimated_bounds` in its `order_proof`.

**Test.** `test_clock_that_steps_and_steps_back_causes_no_finding` in tests/judge/test_known_limits.py, which is
expected to fail.
