# Finding a block's operations without scanning the log

All figures are from a shared 32-core AMD EPYC machine, at a load average of 14 to 40.

## Problem

A finding and `explain` show a block's intents, outcomes and reads. An hour of the rated load is 288
million records, and the judge keeps only the stamps that are still legal. The lookup must not grow
noticeably with the run, and must cost little next to the judge's 115 to 210 ns per record.

## Options

Only the last was built at first. The others were rejected on paper.

| Option | Why not |
|---|---|
| A Bloom filter per page of the log | A cold block tests every page, so the time is linear with a large constant |
| Back pointers from page to page, through a fixed hash table | Collisions lengthen the chains as the run grows |
| Only the last changed position from the block index | Gives one write, no reads, and not the intent of a stale stamp |
| Sorted runs, merged up to one per level | Logarithmic lookups, but each level rewrites and uploads everything again |
| **Sorted runs of fixed size, never merged once full** | Chosen, and later merged after all |

An entry is one 64-bit integer: a key and a page of 4,096 records. A range request makes one entry,
keyed by its first block and a length class, so a lookup is five range searches. Writes get a second
entry by stamp. Without it, the intent of an old stamp on a hot block could be on any page. Runs are
stored as compressed differences in blocks of 4,096 entries. The small runs that checkpoints cut
off are merged like a binary counter, so the number of files follows the data and not the time.

## Numbers

16 million records of one shard, in process CPU time:

| | Zipf 0.99 over 16 GiB | Uniform over 2 PiB |
|---|---|---|
| Judge, ns per record | 114 | 210 |
| Index, first version, ns per record | 39 | 43 |
| Index, with a filter of recent entries and half the buffer | 25 | 30 |
| Bytes per record | 0.33 | 1.34 |
| Lookup, ms (2 to 3 runs) | 0.5 | 0.9 |

An outcome is usually on the same page as its begin, so more than half of the entries were sorted
only to be dropped. A direct-mapped table of 8,192 recent entries now drops them first. The two
changes were measured together. The index takes 12 to 18% of the judge process's CPU, on a second
thread. The generated load has regular stamps and reads only blocks that were just written, so a
real load needs more bytes per record.

## Merging full runs

A lookup of a cold block opens every run, so `explain` grew from 5.5 to 13.7 ms between 7 and 72
million writes. A Bloom filter per run would have doubled the index and stayed linear. Now a run and
all newer full runs are merged once they have four times its entries. That rule also collects the
small runs that bursts leave between full ones, which a rule of four similar neighbours would not. A
step merges a range of about 131,000 entries on the index's thread. The file format is unchanged.

One shard of three, uniform over 2 PiB, the index alone, one run each, in CPU time:

| Block writes on all shards, millions | 7 | 22 | 36 | 58 | 72 |
|---|---|---|---|---|---|
| Not merged: runs / ms per lookup | 2 / 0.8 | 7 / 2.0 | 11 / 2.8 | 18 / 7.7 | 22 / 9.2 |
| Merged | 2 / 0.8 | 4 / 1.5 | 5 / 1.9 | 3 / 1.4 | 4 / 1.9 |

The worst of ten steps was 7 runs and 2.6 ms. Merging costs 37 ns per record, next to 56 for adding
entries, and raises the bytes uploaded from 2.7 to 4.6 per record.

## `explain` on a saved run

It took 4.9 s after 18 million writes on separate machines. The guess was the operation index, but that
took 4 ms. The linear part was that restoring the judge verified every segment of the block index. Now
each run's segment is chosen by the unverified first keys, and then verified, with its successor if the
address lies between them. So damage cannot change the answer. After 18 million writes on three shards
the command reads 83 MB instead of 147, and at most two segments of 27 MB per run however long the
history is. On this machine's fast disk the time was the same as for a small run, before and after, so
the 4.9 s were not reproduced.

## What remains

An entry has 15 bits for its page, so a run covers at most 134 million records. Beyond that the number
of runs is linear again, with a slope about 25 times smaller: 72 hours of `full-scale` would have some
15 to 50 runs per shard instead of 300.
