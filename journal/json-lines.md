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
