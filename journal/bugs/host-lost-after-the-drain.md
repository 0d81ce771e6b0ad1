# No warning of a client host that was lost after the drain

**Found by** the generated simulation, with seed 156 on 14cc3b3.

**How it showed.** A client host got wrong replies in the read-back, and was killed for the rest of the run 33 ms later. The verdict was `pass` with the exemption `client_host_lost`, but without the promised warning. `verify` reached the host again, judged its saved replies, and said `fail`.

**Cause.** The warning covered only the hosts that the drain had lost. Both verdicts are right, so property 4 of the simulation was wrong to require that they are equal.

**Fix.** If the final audit did without a host, the warning names each client host whose fault is still open. Property 4 accepts a finding of `verify` or a continuation if the ground truth has a forbidden reply that was lost with its host. It costs nothing.

**Test.** `test_verdict_warns_of_a_client_host_that_is_lost_after_the_drain` in `tests/coordinator/test_simulated_follow_ups.py`.
