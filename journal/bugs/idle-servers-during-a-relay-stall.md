# Idle servers got requests during a relay's stall

**Found by** CI, on a loaded machine.

**How it showed.** `test_idle_override_cancels_the_requests_to_its_servers` saw calls to the idle server once. A forced stall of 0.2 s gave
1 or 2 such calls, and one of 0.8 s about 100. They can repair the damage that a fault sequence is meant to leave.

**Cause.** Only the relay's revision, shortly before a request is due, applied the overrides.

**Fix.** While an override keeps servers idle, a client aborts each scheduled request that the relay has not revised. Requests that are due
at once get the overrides when they are added. An unthrottled load still relies on the revision.

**Cost.** During such a stall, the requests to other servers are aborted too. Plain writes are planned again.

**Test.** That test now forces a stall of 0.8 s.
