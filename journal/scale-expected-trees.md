# Expected trees for hundreds of replica sets

## Problem

The block index is in address order, and a replica set owns every 400th unit of 1 MiB. A search for
one set alternated between enumerating its units and scanning all written blocks. In a sparse 2 PiB
a set has 5.4 million units, so the scan did the work, and it loaded the state of every block before
dropping 399 of 400. The final audit searches each set at least three times, and each scrub round
twice, so the cost was sets times written blocks.

Whole runs on one machine did not show it: they write under 100,000 blocks. We found it by reading
the code while extrapolating to 72 hours, and then measured it.

## Options

`python -m benchmarks.scale_space prefilled` at commit f58adba: milliseconds for the tree of one of 400 sets over all
2 PiB, on three history nodes. Every root is compared with an independently built tree. One run
each, on a shared 32-core machine; the first row had more competing load.

| Option | 1 million written blocks | 10 million |
|---|---|---|
| Alternate, and load every state (median of 5 sets) | 217 | 4,220 |
| Filter the keys of each segment first, and choose the method per step | 11 | 55 |
| Group all addresses by set once: the search that builds the groups | 48 | 508 |
| The same, each later search | 3 to 7 | 12 |

The filter has three parts, which were measured together: states are loaded only for the set's
blocks; only those keys are merged across runs; and a step enumerates or filters, whichever reaches
the higher address for the same cost. Alternating would have spent most of the remaining time on
enumeration steps that cover almost nothing.

## First decision

Both stayed: the grouping for the final audit, because it was valid only while no block changed, and
the filter for rounds during the load. Not built: an index keyed by replica set. The placement belongs
to the store and can change during a run, and the judge would no longer be a function of the log alone.

That left two costs, which were only extrapolated. `benchmarks.scale_space` now runs the real auditor
against three real history nodes. Its 400 scanners and 200 read-back processes answer at once from a
table, so no block is stored or read. The figures below are CPU times on 3 cores of a shared machine
at a load average of about 40. The simulated store is a second thread of the coordinator's process,
which probably inflates the coordinator's time.

## A prefilled space

Batches had 1 GiB, and 256 MiB in the read-back, whose 65,536 addresses the coordinator also
enumerated. The estimate of 7 hours per 2 PiB was right for the judges, but they were not the limit:
the coordinator needed three times as long.

| `prefilled`, replicas and read-back | Measured on | Per judge, ms/TiB | Coordinator, ms/TiB | For 2 PiB: judge / coordinator |
|---|---|---|---|---|
| Fixed batches, two runs | 1 TiB | 11,400 and 13,600 | 37,200 and 31,800 | 7 h / 20 h, extrapolated |
| Growing batches | 2 PiB | 19 | 60 | 38 s / 123 s |
| The same with 10 million written blocks | 2 PiB | 29 | 55 | 59 s / 113 s |

A batch now grows to 1/32 of its sweep, so a sweep has about 36 batches whatever its size, or one per
262,144 written blocks if that is more. Two alternatives were not built. One batch per sweep loses six
hours to a restarted scanner, and shows no progress. A size derived from the measured read rate needs
a clock, and gains nothing over a share.

Large batches needed four more changes, which were not measured separately:

- The read-back's scope is the prefilled extents plus the written blocks outside them, and the end of
  a batch is computed instead of enumerated.
- A missing file gave one entry per prefilled block of the batch, and a read-back had no limit at all.
  Both now end the scan early.
- A scanner is polled every `final_timeout / 20`, between 2 and 30 s. At 2 s, 4,000 servers would need
  6,000 calls/s. The simulated scanners answer at once, so the table has no polls.
- An abandoned scan is cancelled. A read-back that ran on could repair a replica before it is compared.

**A bug that this uncovered.** The read that confirms suspects had the same entry limit as the scan
that found them, and a scan exceeds it by the reads in flight. With over a million bad blocks in one
batch, the confirmation could fail on every attempt, and the blocks stayed pending without a finding.
A read of listed blocks now has no limit.

## Rounds during the load

The written blocks of a round were cheap. The scrub was not: to find a set's next 4,900 blocks, the
judges filtered 400 times as many keys, once to plan and once for the tree. The search for the blocks
written during a fault also stepped through the whole index, once per set. It is now one search of
the changed rows for all such sets.

| Option for the scrub | Result |
|---|---|
| One cursor for all sets | Not built: where whole files are placed, only one set would be scrubbed at a time |
| The scanners list their data, and the judges look it up | Not built: misses a block that all replicas lost |
| The coordinator lists all blocks and distributes them | Not built: 8 bytes of traffic per scrubbed block |
| A second merge tree, keyed by set | Not built: after a restart it answers nothing until it has read the whole index |
| **Windows of the grouping, each with its position, plus the changes since** | Below |

The index already finds the rows that changed after a position, and skips the older segments. A window
is built again when the changes that its reads had to add reach its size. That bounds the cost whether
or not the sets' cursors stay together. The filter is gone.

`rounds`: 20,000 block writes/s on top of 10 million, the default scrub rate, three alternating runs.
Both sides have the scheduler that applies the log between the steps of queries.

| | Filter | Windows |
|---|---|---|
| Cores per judge, of which about 0.06 follow the log | 0.74, 0.51, 0.73 | 0.29, 0.25, 0.30 |
| Blocks audited in 29 s, millions | 1.2, 1.4, 0.9 | 4.0, 4.0, 4.0 |
| Judge µs per audited block | 49, 28, 62 | 5.1, 3.4, 5.2 |
| Judge lag p99, ms | 115, 156, 101 | 34, 34, 41 |

The filter audited fewer blocks because it did not keep up. One judge alone, with writes between the
scrub searches, took 3.7 µs per scrubbed block with 3 million blocks in its index, and 3.0 µs with
30 million. Its steps had a p99 of 2.5 ms and a p99.9 of 4 ms. About 1 step in 1,500 exceeded 5 ms, up
to 65 ms. The likely cause is that the lookups filled the block cache, which was then evicted.

**A mistake in the first version.** A read of several windows asked for the changes since the oldest
one, from the start of the first. If those filled the limit before the requested address, the first
window was charged and built again for ever. The changes are now searched from the requested address.

## Listed blocks

A round and a sparse read-back send single addresses. Every judge got all of them, and searched every
run of its index for each, only to look it up again. Now each shard gets its own, and looks them up.

| `written`, 6 million blocks, one run each | Seconds per judge | Coordinator |
|---|---|---|
| Before | 13.5 | 7.9 |
| Windows, and each shard's own addresses | 11.5, under a profiler | 9.0 |
| No search before the lookup | 5.7 | 7.6 |

## What remains

These are extrapolations to 72 hours of `full-scale` with a full prefill, against 6 hours for the disks.

| | 2 PiB, 12 history nodes | 20 PiB, 48 history nodes |
|---|---|---|
| Per judge, at 3 to 6 µs per written block of its shard | 20 to 45 min | 1 to 2 h |
| Coordinator, at 0.3 ms per call and two calls per shard and batch | 7 min | 3.5 h |

The coordinator's time is written blocks times shards, because a batch holds 262,144 written blocks
in all. Beyond 20 PiB, that limit would have to grow with the shard count.

A window has 64 addresses per entry of the placement table, and is built in one step. With 4,000 sets
that is ten times the work of a step at 400, which has not been measured.

With thousands of findings, the final audit takes about 2 ms for each one that is kept in detail. A
profile showed no dominant part among the operation lookup, the sector descriptions and the journal
note, and the number of detailed findings is bounded, so that was left alone.
