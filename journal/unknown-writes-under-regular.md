# How long `regular` may excuse an unknown write

## Problem

A test store left 3 of 8 sectors of a failed write in place for 2 s, and none of 1,085 torn reads was
reported: every mix was excused until the write fence. A failed write could also appear and disappear
forever.

## Lasting mixes

Reporting every mix after the call has returned would be wrong, because the write may land just then.
A time limit would put a clock into the rule. So the same mix must be returned by two reads that do
not overlap, while no write call is running. The judge could not tell a timeout from a returned error,
so the unknown outcome got a flag. Old histories lack it, and keep their findings.

## Appearing and disappearing

| Option | Result |
|---|---|
| After the write fence, treat the write as under `linearizable` | Wrong on paper: a store can confirm a write fence long before its replicas have healed |
| The client journals "healed", and the rule then makes the first observed content final | Designed in full, then dropped. A write that was never synced can be visible for minutes and still be lost in a later power loss. The judge would by then have retired the old content, and the audit would report a loss on a correct store |
| The judge reports each change without altering the legal contents, and the coordinator checks it against the fault timeline | Chosen. It also covers dead clients, and needs no new record |

The price is that `check FILE`, which has no timeline, cannot find this defect, and that a change between
a client's read and the audit's is not seen. The coordinator relates positions to its clock by taking
generations, and always uses the bound that makes a finding less likely.

## Refused requests

With `atomic_refusal = false`, the client records a refused multi-block request as unknown. A fourth
outcome would have kept the count of refusals, but the judge, the audit, `explain` and `export` would
each have needed a case that behaves exactly like an unknown write.
