# The storage engine of the block index

## Problem

The judge needs the content of billions of blocks in bounded memory, with point lookups, range
scans, scans for changed blocks, and checkpoints that can be replicated incrementally.

## Options

Both ran behind the same cache, in the growth workload of `benchmarks/judge.py`: each write goes to
a new random block of 2 PiB, and each read to a random old block. They ran once, at the same time,
on a shared machine with a load average of about 13. The figures cover 1 to 10 million blocks.

| | Immutable sorted runs | LMDB |
|---|---|---|
| Operations/s | 1,278,000 | 354,000 |
| Longest `apply` | 333 ms | 1,231 ms |
| Disk per block | 27 bytes | 160 bytes |

LMDB had sorted batches through `putmulti` and `getmulti`, `writemap`, and no sync. It stored only
quiet blocks, and had no index of changed positions and no checkpoint, so its real cost is higher.
Each flush of random keys copies nearly every leaf page, and each key is a Python object. Its one
mutable file would also have to be copied whole for a checkpoint. It is `benchmarks/judge_lmdb.py`
in commit d2df0f0. RocksDB was not measured.

Sorted runs were chosen. A checkpoint is a list of existing files, and the largest changed position
of each page replaces a second index.

## Stalls

Merges advance in bounded steps between batches, so there is no thread. The longest calls over 12
million blocks were 240 ms to move the cache to a new 64 MB table, 164 ms to write a segment of 2
million rows, and 96 ms to flush. Clearing the table in place and halving the segments, measured
together, lowered the longest `apply` from 348 ms to 232 ms.

## Blocks with several legal contents

A fenced unknown write that nobody reads leaves two legal contents indefinitely. With 1% unknown
writes these blocks would fill the memory, so an index key may have several rows, and idle blocks
are evicted with all of their positions.

## What is left

When nothing is cached, the judge runs at 0.9 to 1.2 million operations/s. In a profile at 6 million
blocks, of 616 ns per operation, the rule took 217 and index lookups 148. Lookups that miss the page
cache were not measured. [judge-speed.md](judge-speed.md) has the later work on this.
