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

`python -m benchmarks.scale_space prefilled`: milliseconds for the tree of one of 400 sets over all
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

## Decision

Both stay. The grouping is linear in the written blocks, but it is valid only while no block
changes, so it serves the final audit. Rounds during the load use the filter. That is still sets
times blocks, at about 17 ns per key, but a round's search is bounded and ends after a second.

Not built: an index keyed by replica set. The placement belongs to the store and can change during
a run, and the judge would no longer be a function of the log alone.

## What remains

A fully prefilled space is audited in batches of 1 GiB, and read back in batches of 256 MiB. Every
judge takes part in every batch, at about 2.5 ms per tree, so more history nodes do not shorten
that. It extrapolates to 7 hours for 2 PiB. Larger batches would fix it: a tree holds only the
blocks that differ from the prefill.
