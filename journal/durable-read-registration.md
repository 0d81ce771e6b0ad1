# Reads wait for a durable registration

Superseded: reads are no longer registered. See [plans-and-spools.md](plans-and-spools.md).

## Problem

A read must be registered before it is issued, so that its begin position precedes the real read.
The starting design confirms a registration without an fsync. A failover can then lose it, and a
resent registration would get a position after the real read, which could invent a stale read.

## Options

1. Confirm early, and abandon the read if its registration was lost. This needs a second kind of
   confirmation in the journal, the relay and the client, and a way to tell which registrations a
   failover lost. Every failover abandons reads, just when they are most useful.
2. Treat a registration like a write intent. A read's interval grows by one group commit.

Only option 2 was built, so the cost of option 1 is an argument and not a measurement.

## Choice

Option 2. A client sends intents and registrations in one batch anyway, so an early confirmation
would rarely let it issue anything sooner. The wider interval hides only a stale read whose newer
write was acknowledged during that one commit. A read that is aimed at a write is registered after
the write's outcome, and is not affected. On 11 machines the median journal wait was 11.6 ms.

The journal became a plain log of opaque records as a result. It does not deduplicate either:
clients number their records per shard, the judge applies first occurrences, and a gap in the
numbers proves lost history independently of the journal. Positions are dense record indexes and
not `(epoch, index)` pairs, because a segment is sealed before the next one opens.

Write fences by time window are not awaited after the load. No write follows, so such a fence cannot
change a block's legal contents, and waiting would double the time to a verdict.
