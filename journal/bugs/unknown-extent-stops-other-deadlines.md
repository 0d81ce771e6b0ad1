# One UNKNOWN extent stopped the heal deadlines of all other extents

**Found by** an independent tester (a model), with an `ExtentTarget` plugin and separate processes. It was a regression of
[the fix for reads during a placement outage](read-discarded-in-a-placement-outage.md).

**Symptom.** The adapter answered `UNKNOWN_EXTENT` for one file. Copies of three other files healed after 6 or 7 s with a heal window of 3 s, and the
run passed without a warning.

**Cause.** A confirmation waited up to 300 s for an UNKNOWN extent, inside callers that serve all extents.

- `UnreportedWriteWatch` reads in one loop, and confirmed even equal copies. One healthy block of the extent stopped it.
- `OverdueBlocks` has 24 slots. After the extent had moved, its old copies looked wrong, and each round with a new block of it kept a slot.

**Fix.** The confirmation raises `UnknownExtentError`. `PendingConfirmations` then repeats it beside the loops, and the caller treats the read as void,
so the block stays queued. A later read of the same blocks is not deferred again. Equal copies need no confirmation.

**Cost.** At most 32 confirmations are deferred at a time, because each keeps its read and repeats a query twice a second. Further ones are dropped and
counted as `unknown_location`. That can hide a late heal of an UNKNOWN extent, but of no other.

**Not changed.** After a placement query that raises an error, a wrong copy still waits in its caller.

**Tests.** tests/audit/recheck/test_unknown_extents.py and `test_deferred_calls_are_limited_and_retried`. Both of the tester's runs now report the
three `late_heal` findings.
