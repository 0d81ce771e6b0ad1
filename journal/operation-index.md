# Finding a block's operations without scanning the log

All figures are from a shared 32-core AMD EPYC machine, at a load average of 14 to 40.

## Problem

A finding and `explain` show a block's intents, outcomes and reads. An hour of the rated load is 288
million records, and the judge keeps only the stamps that are still legal. The lookup must not grow
noticeably with the run, and must cost little next to the judge's 115 to 210 ns per record.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| A Bloom filter per page of the log | A cold block tests every page, so the time is linear with a large constant |
| Back pointers from page to page, through a fixed hash table | Collisions lengthen the chains as the run grows |
| Only the last changed position from the block index | Gives one write, no reads, and not the intent of a stale stamp |
| Sorted runs, merged up to one per level | Logarithmic lookups, but each level rewrites and uploads everything again |
| **Sorted runs of fixed size, never merged once full** | Chosen |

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

## What remains

A lookup of a cold block still opens every run, and a run holds about 4 million entries. The median
`explain` rose from 6.7 ms at 1.8 million writes to 10.9 ms at 18 million, while the machine's load
doubled. So the time is linear with a small constant, not flat. If it matters after days, a second
level of merged runs is the fix.
