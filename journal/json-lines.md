# Checking and exporting JSON Lines

All figures are from a shared 32-core AMD EPYC machine, at a load average of 25 to 77.

## Problem

The goal is 650,000 operations/s for the whole process on 5 million operations: 7.7 s for 10 million
lines, of which over 1 s is the import of Numba. Decoding the file with msgspec, and doing nothing
else, reached 274,000 to 779,000 operations/s. So no design that makes a Python object per line fits.

## One strict parser

The first plan was a kernel for simple lines and Python for the others. But `json.dumps` escapes every
non-ASCII name, and many tools add nested keys, so whole files would take the slow path, and two
parsers would have to agree on the equality of values. The kernel therefore validates all of JSON,
and interns strings and long integers by their bytes. Python decodes a line only to word an error.
A test compares it with `json.loads` on every one-byte edit of a nested value.

| Change | Effect |
|---|---|
| First version, one thread | 4.5 s of CPU for 2 million operations: parsing 1.9, pairing events 0.7, judge 0.9, counting newlines 0.4 |
| The parser counts lines, and runs on a second thread | The counting is gone; the overlap was not measured by itself |
| Keys are packed while they are scanned, and strings hashed 7 bytes at a time | 460 to 342 ns per line of 141 bytes |

The result is 605,000, 647,000 and 1,348,000 operations/s in three runs, alternating with msgspec, at
1.7 to 2.2 times its rate. The spread is the machine's load. Parsing chunks on several threads is the
next step; it needs a string table that threads can share.

## Failure: signed overflow

The first hash functions multiplied signed integers, and Numba treats that overflow as undefined.
On an export, `check` reported a written value as never issued. The judge had the same defect at
the time. Both now hash in unsigned arithmetic, and the same file gives `lost_write`.

## Export

Under `regular`, only the bytes tell a legal mix from a torn block, and JSON Lines has no bytes.
Export takes that decision from the run's saved violations. Matching them by block and content was
wrong: a random history had a mix that was legal once and a violation later, and the check of the
export blamed the first read. They are now matched by position.

A prefilled 2 PB cannot be printed block by block, so a block's prefill is printed just before its
first operation. Mapping the prefill to the value 0 would have been simpler, but then zeros in a
prefilled block would be a `foreign_block` and not a `lost_write`.

## Whole processes

Seconds on two cores of the loaded machine, three alternating runs, with compiled bytecode on both
sides. The large input has 5 million operations, or 1.4 GB of JSON Lines.

| Command | Before | After |
|---|---|---|
| `check FILE`, 243 operations | 1.4 to 1.8 | 0.9 to 1.1 |
| `check FILE`, large | 6.1 to 8.6 | 4.1 to 4.6 |
| `check DIR`, large | 3.6 to 4.6 | 1.7 to 2.0 |
| `export` to a file, large | 4.0 to 5.0 | 3.4 to 4.1 |

**Start.** Nearly half of a short command was garbage collection of Numba's objects. In CPU seconds:
1.9 at first, 1.4 with `gc.freeze()` before the exit, and 1.05 without collections during the imports.
Skipping the registries that Numba loads before it reads its cache gave 0.85, but needs a patch of
Numba's internals, and was not kept. The rest is imports.

**`check FILE`** has three stages on three threads: reading, numbering blocks and judging; parsing;
pairing events. The parser handles strings and digits eight bytes at a time, and the pairing prefetches
its hash tables. These were measured only together.
Parsing then took 2.0 of 8.7 CPU seconds, pairing 2.1, judging 1.4, and first touches of
the growing tables about 1.4. The main thread reads, because a blocked read of a pipe on another thread
could not be interrupted.

**`check DIR`** judges up to four shards on threads. Processes would need a way to end with their
parent, and the kernels only had to release the GIL.

**`export`** formats eight digits at a time on one thread, and writes on another. A new buffer for each
batch caused 225,000 page faults, so `mallopt` now keeps freed buffers. Its user time fell from 3.7 to
2.3 s; the rest is writing 1.4 GB.

## Replacing the parser with msgspec

The parser and its word tricks were 470 lines of kernels, for a command that is not the main job. They
were replaced by msgspec, at a known cost: the goal is now only to stay ahead of Porcupine's 325,000
operations/s. Commit 9bd6218 has the old parser.

A chunk is decoded into typed structs with one call, and list comprehensions make its columns. A chunk
with a blank line, a nemesis event or an error is decoded again line by line. Per line of 141 bytes,
decoding took 228 ns, the columns 301, and the whole chunk 626. Untyped decoding alone took 374. The
guess that decoding would dominate was wrong. `struct.pack` packs a column in 19 ns per value and
`array` in 36; `np.fromiter` needs 13, but would read the string `"1"` as the integer 1.

| 5 million operations, whole process, load average 32 to 50 on 32 cores | Thousand operations/s |
|---|---|
| `check FILE` | 319, 363, 388 |
| Untyped msgspec decoding alone, in the same rounds (590 on a quiet machine) | 248, 270, 429 |
| `export`, two digits at a time instead of eight | 950, 988, 1,562 |

An unknown `defect` used to be ignored, so that the read counted as valid. It is now an error.
