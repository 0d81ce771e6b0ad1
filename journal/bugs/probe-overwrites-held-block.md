# A probe overwrote a held block after a relay's stall

**Found by.** CI, in `test_no_host_writes_a_block_while_it_is_held`.

**How it showed.** A block that had been held for 6 s was written. With a forced stall of 0.8 s that happened in 8 of 8 runs, and with one
of 0.45 s in none.

**Cause.** Other writes avoid held blocks when they are planned. Probes did so only in the relay's revision, shortly before they are due.
After a stall, clients start requests that have had no revision.

**Fix.** Probes avoid held blocks when they are planned too. Cost: a probe block's writes return up to 6 s after its hold ends.

**Limit.** A write that was planned before the hold [still depends on the revision](stalled-relay-overwrites-held-block.md).

**Test.** That test now forces a stall.
