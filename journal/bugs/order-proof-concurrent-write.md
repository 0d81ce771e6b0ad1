# A write during a stale read removed the read's order proof

`test_probes_catch_a_stale_window_of_one_millisecond` failed once on an overloaded machine. Of 657
read findings, all on injected blocks, five had no `order_proof` and one had a margin of 0.

**No proof.** If two writes overlap, only an earlier read orders them. `find_decisive_operations`
left such reads out whenever a third write had begun after the content's write and ended before the
violation's position. That write proves nothing if it overlaps the violating read. A failover of the
reference clock makes this frequent, since all calls of several seconds then get the same end.
The reads are now left out only if the third write ended before the violating read began.

**A margin of 0.** The same failover. `docs/internals/ordering.md` specifies 0 for a margin between
two epochs, so the test's assertion was wrong for a run with a failover, which a starved judge causes
without any fault. The test still requires a proof for every finding, and a positive margin for every
finding whose operations are in one epoch. Its margin below 1 ms must now be positive too.

## Replica observations hid stale reads

The replay of that run's log gave 380 violations in place of 657. Since then, a message with a
reference time had come to end the deferral of every begin, so that a probe's read became concurrent
with the write before it. An observation needs only the running writes. With reads left deferred, the
replay gives 616. The other 41 are lost to the begins of writes. Ending only the deferrals on the observed
blocks could recover them, but the ordering stage does not decode a message's payload.
