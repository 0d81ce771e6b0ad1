# The judge's speed

All figures are from one core of a shared 32-core machine at a load average of 30 to 120. The same
code varied by 2x between cores and minutes, probably with the load on the core's other hardware
thread. So small variants ran at the same time on one core and were compared by CPU time. The
virtual machine has no performance counters: profiles are `perf record -e cpu-clock`, matched with a
disassembly of the compiled kernel.

## Problem

The goal is 3 million operations/s whatever the skew. On an idle machine the judge made 2.2 million
with 30,000 open operations, and about 1 million when no block was cached. Nanoseconds per operation:

| Before | Uniform, 256 open | Uniform, 30,000 | Zipf, 256 | Zipf, 30,000 | Uncached |
|---|---|---|---|---|---|
| The rule | 361 | 432 | 321 | 697 | 429 |
| Listing blocks and finding slots | 105 | 113 | 58 | 108 | 95 |
| Index lookups | | | | | 242 |
| Writing segments | | | | | 97 |
| Total | 541 | 634 | 433 | 890 | 1,087 |

Python between kernels was about 5%. The rule's kernel takes raw pointers and its subroutines are
inlined, so the time is its own. The first guess, cache misses on open operations, was half wrong: with
256 open the heap fits in L2, and the rule still took 361 ns. For every operation on a quiet block it
built a block node, a base version, three hash entries and five list links, and then freed them all.

## Limit

Reading the records once allows 270 million operations/s. The real floor is one random cache line per
operation in a 64 MB table: finding slots takes 45 to 50 ns per operation with prefetching, and twice
the distance changed nothing. With the fast path's 70 ns, that is about 8 million operations/s.

## Changes

| Change | Effect by itself, ns per operation |
|---|---|
| An operation that is alone on a quiet block lives in the block's slot (`rule/exclusive.py`). With it: slots are looked up once per batch, and a begin does not try to retire versions | The rule: uniform 361 to 75 (256 open) and 432 to 239 (30,000); Zipf 321 to 172 and 697 to 587; uncached 429 to 77. These two runs were minutes apart |
| Software prefetching of the batch's own arrays, and of the next version to retire | Zipf, 30,000 open: 770 to 655. Loads from those sequential arrays had been 18% of the samples |
| One kernel searches all segments, and prefetches filter words and the next probe of each search | Lookups 478 to 189; building a filter 91 to 23 |
| A maximum load factor of 0.55 instead of 0.7, and fewer heap reallocations | Not measured separately |
| A checkpoint finds active slots from the heap's nodes, not by a scan of 64 MB | A checkpoint of 4 million blocks: 14 to 4 ms |
| A query removes the blocks that it had to load | No rate; an audit no longer causes evictions |

Any other record of the block converts an exclusive operation into the general state, at its original
position, so the rule is still stated once. 3,000 random histories with wrong results, prefills, gaps,
evictions and checkpoints gave the same events, states and counts before and after.

A manifest may now name exclusive operations, so files have format 2. Format 1 is a subset, and is
still read. Converting every operation at each checkpoint would have kept the format, but would also
have moved all open operations to the slow path.

## Result

Million operations/s, median and range of 12 runs over both models, old and new at the same time:

| Workload | Before | After |
|---|---|---|
| Uniform, 256 open operations | 2.7 (2.1 to 3.5) | 7.6 (6.0 to 10.2) |
| Uniform, 30,000 open, 1% unknown writes | 2.0 (1.5 to 2.3) | 4.3 (3.5 to 5.5) |
| Zipf 0.99, 256 open | 3.4 (2.6 to 4.9) | 5.2 (4.9 to 8.0) |
| Zipf 0.99, 30,000 open | 1.6 (1.4 to 1.9) | 2.9 (2.4 to 3.7) |
| Zipf 0.99, 30,000 open, 1% unknown writes | 1.5 (1.3 to 2.2) | 2.5 (2.1 to 2.9) |
| One block, 5,000 open, 1% unknown writes | 3.4 (2.6 to 4.9) | 4.3 (3.5 to 5.3) |
| One block, 5,000 open, ending in reverse | 3.6 (2.7 to 5.4) | 3.1 (2.0 to 3.7) |
| Uncached, up to 4 million blocks, one run | 1.2 | 2.8 |
| Uncached, 4 to 40 million blocks, one run | 0.8 | 1.8 |

The benchmark now freezes the garbage collector after its imports, as a node does; both columns do.
One block has no exclusive operations: with both versions on one core, its two rows were 1% and 4%
slower than before.

## What did not help

All within 5% on Zipf with 30,000 open operations:

- Prefetching the next node inside the loops that expire and retire versions. They chase pointers.
- Prefetching the next node of the free list.
- Prefetch stages without branches, with fewer lines for each node.
- 4 or 2 buckets per node instead of 8, although 2 nearly halve the heap.

Batches of 4,096 or 2,048 records, which fit in L2, were 8 to 35% slower. Dropping the last prefetch
stage was 11% slower.

## What is left

With Zipf 0.99 and 30,000 open operations, 64% of the records concern a block with concurrent
operations, and take the general path. Its 59,000 live nodes of 152 bytes and their buckets take 13 MB,
against 1 MB of L2. Its profile is flat: the list walks and bucket removals of expiring and retiring are
about 20% of the samples, and prefetching about 25%. On the loaded machine those rows stay below the
goal. The next step would be nodes of one cache line, with 32-bit links and relative positions, which
needs a conversion of stored manifests. It was not built.

Uncached at 40 million blocks, of about 560 ns: lookups 155, writing segments to the page cache 123,
the rule 74, finding slots 58, and merging, loading, storing, sorting and filters 13 to 20 each. A
lookup probes one filter word per run, and a hit costs about five more cache misses. In a run, large
merges and their writes are on another thread. A full cache is still flushed in one call of 100 to
170 ms.
