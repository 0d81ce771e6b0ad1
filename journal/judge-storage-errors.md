# I/O errors in the judge's storage, and one merge for its indexes

## Problem

One ENOSPC in `scan_addresses` came after the dirty blocks had been marked clean. The next checkpoint
lacked them, and correct reads became `foreign_block`. A guard existed, but it listed methods by name
and missed this one.

## Options

Making each update atomic would need an argument for every statement that does I/O, again after each
change. Instead, a base class now disables an object after any exception in any public method, and the
shard restarts from its checkpoint. A test fails each I/O call of a seeded history in turn, and compares
all answers. It finds wrong ones if only `scan_addresses` is unguarded.

Listing the I/O steps showed another silent loss. Segments were mapped without a sync, so a failed
write-back would have changed them once their pages were evicted. Large segments are now synced, on the
merge thread, before the mapping replaces the memory. Small ones stay in memory, so a checkpoint adds no
sync. A checksum on each lookup would also catch a disk that returns wrong bytes without an error, but
would read 3 KB for a row of 24 bytes; such damage is still found only by a merge or a restore.

A judge that had been replaced kept its segments mapped for as long as anything referred to it, such as
a traceback. It is now closed explicitly.

## One implementation of sorted runs

The block index and the operation index each had a merge policy and a stepwise merge. Both now use the
operation index's policy and plan, and the block index's kernel. One file format was rejected: a mapped
segment costs 9.7 bytes per entry, against 0.6 for the compressed file in a small run, and that index is
replicated and saved. Compressed pages, in turn, would cost a decompression per block lookup.

`python -m benchmarks.judge --blocks 24000000`, on tmpfs, three alternating runs at a load average of 10
to 49, at the end of each run. All changes above were measured together.

| | 9bd6218 | After |
|---|---|---|
| Million operations/s | 1.62, 1.53, 1.38 | 1.70, 2.06, 1.98 |
| Disk bytes per block | 31.3 | 30.6 |
| Peak private MiB | 340, 342, 340 | 491 (it compiled the kernels), 349, 347 |
| Checkpoint, ms | 26, 17, 17 | 32, 61, 51 |

A checkpoint now also runs `check_invariants`, which scans the whole cache. The rates of the rule itself
varied twofold between runs on both sides, so no difference could be measured.
