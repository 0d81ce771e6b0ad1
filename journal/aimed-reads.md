# Aimed reads and steering

## Problem

A damaged version of a block is evidence only until the next write. Under Zipf 0.99, with as many
random reads as writes, the judge counted 28% of the acknowledged block writes as overwritten without
having been read (2,000 block writes/s, ranges of 1 to 8 blocks, 30 s). That alone misses the goal of
reporting 90% of all injections.

## Where to spend the reads

A read just after a write sees only damage that the write itself did. A read just before the overwrite
also sees what happened since: a lost acknowledgement, a late or refused write, a reversed heal. So 85%
of the aimed reads go there. That split is a judgement, and was not tuned.

The budget covers 68% of the writes. Rare blocks last until an audit, so the reads go to the most
frequent 68%. The Zipf sampler inverts a quantile, so this needs no table: a write with a read draws
from quantiles [0, 0.68), any other write from the rest.

`python -m benchmarks.workload`, one run each, on a shared machine:

| Load | Overwritten unread, not aimed | Aimed | Client and relay µs per write, not aimed | Aimed |
|---|---|---|---|---|
| 2,000 block writes/s, ranges | 28.1% | 2.3% | 263 | 386 |
| 20,000 block writes/s, single blocks | 38.1% | 19.3% | 51 | 65 |

The figures are for all aimed reads together. The remainder at 20,000/s is concurrency: the most
frequent block is written every 0.7 ms, and a journal round trip takes over 2 ms.

## Options not taken

These were reasoned about, not measured.

- Journal the read and the write's intent together. It saves the round trip that aiming costs. But the
  read then overlaps an open write, which under `regular` excuses a torn block. And the write could no
  longer go elsewhere when the read fails, as it does during the failover that loses a write.
- Queue hints in each client. A slow client would hold them for a second. Instead it asks the relay for
  hints with its submission, and gets the newest ones in the confirmation.
- Steer by drawing again. With 80% of the blocks avoided, the other 20% would get five times their
  writes. Instead an avoided rank moves to its block under another permutation.
- Steer by a hash of each block. A write of 8 blocks would nearly always touch an avoided one, and
  nothing would race with the heal. The hash is over ranges about 16 times as long as a write.
