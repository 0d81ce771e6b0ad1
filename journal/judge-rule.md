# The judge's rule without a scan

All figures are from one core of a shared 32-core machine, with a load average between 12 and 106.
Repeats differed by up to 2x, so compare only figures from the same row.

## Problem

Stated directly, the rule compares the version that a read returned with every live version of the
block. A hot block has thousands of open operations, and so thousands of live versions.

## Options

- **A scan for each read.** Linear in the live versions. Not built, except as the tests' oracle.
- **A Fenwick tree or balanced tree for each block**, for the largest `last_begin` among versions
  saved before a position. Logarithmic, but it needs variable-size allocation. Not built.
- **Push an expiry position to each version (chosen).** The clause `v.applied < u.begin` needs only
  one number for each block, which a read copies when it begins. For `v.saved < u.last_begin`, the
  expiries are monotonic along the list of saved versions, with one exception: a version does not
  expire itself. An update walks back from a remembered list node and stops at the first version
  that it does not change. Retiring looks at the first two nodes.

The cost is amortized, not worst-case constant: reads that end in reverse order can lower the same
expiries repeatedly. One block with 5,000 open operations runs at 5.5 to 7.0 million operations/s
in random order and 7.0 to 8.2 million when each group of 10,000 ends in reverse. No history was
constructed to maximize the repeated lowering.

Retiring by expiry is also exact where retiring by `precedes` is not. Under `linearizable`, a read
of old content after a write's fence proves that the write never landed.

## Speed

Nanoseconds per operation inside the kernel, variants run at the same time:

| Variant | Uniform, 256 open | Uniform, 30,000 open | Zipf, 256 | Zipf, 30,000 | One block |
|---|---|---|---|---|---|
| First version | 394 | 1,293 | 296 | 1,322 | 281 |
| Three prefetch stages, a cheaper hash, a writer cache | 295 | 590 | 233 | 585 | 273 |
| Also `forceinline` on every subroutine | 271 | 388 | 147 | 404 | 169 |

| Variant | Uniform, 256 open | Uniform, 30,000 open | Zipf, 30,000 |
|---|---|---|---|
| 2 buckets per node | 242 | 464 to 657 | 543 to 771 |
| 8 buckets per node (chosen) | 153 | 324 to 381 | 429 to 497 |
| Also 7 records between prefetch stages instead of 4 | 289 | 458 to 469 | 522 to 715 |

The first column of the second table should not depend on these changes, which shows the noise.
The three changes in the second row of the first table were not measured separately.

The goal of 3 million operations/s is met on Zipf 0.99 with 256 open operations and on one block.
It is missed on uniform access (2.6 to 2.8) and with 30,000 open operations (1.3 to 2.5). There the
nodes take 16 to 23 MB, against 1 MB of L2 and an L3 that 32 busy cores shared, and a record
touches about ten cache lines. The next step would be 32-bit links, to halve the nodes.
[judge-speed.md](judge-speed.md) has the later profile and changes.

Cold compilation took 14.6 s before `forceinline` and 15.5 s after, with imports and the lookup
kernels. The heap is passed as a raw pointer, so each subroutine has few arguments.

## Failures

- Numba treats int64 overflow in `+` and `*` as undefined. A multiplicative hash gave different
  buckets at two call sites, one with a constant argument, and the lists were corrupted. Hashes
  are now computed in uint64.
- `touch` does not invalidate Numba's cache, which hashes the kernel's own file. The fix above
  seemed not to work. The cached name now includes a checksum of the callees' modules.
- A flush during a read wrote a placeholder row for a dirty block and marked it clean. The test
  that evicts at every batch found it.
- A quiet block forgets its positions. Under `regular`, the late acknowledgement of a long-retired
  write then expired the current content: a false finding, which the oracle found.
