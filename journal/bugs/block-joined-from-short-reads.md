# The checker joined a block from two reads, and reported its own mix

[Short replies](../short-replies.md) has replaced this fix, and closed its limits.

Found by an independent tester (a model).

**How it showed.** A linearizable store whose reads end at each multiple of 10,000 bytes got `corrupt_block` without any fault.

**Cause.** A partial block is read again from its start once. If that read ended at the same offset, another call got the rest, and a
write could land between the two.

**What failed.** Three fixes read a joined block again, and guessed from the change whether a write had come between. Independent
testers (models) broke each: garbage was discarded, then zeros in the second piece, then zeros in the first (`pass` after 75 of them).
Legal pieces from two replicas that differed after a failed write gave 6 to 22 false findings per run. A session cannot tell without
the history which version is legal.

**Fix.** Each piece is a reply of its own, and one whole word of it identifies its version. A piece of no version, or a mix that 16 more
reads repeat, is judged as it is. Otherwise the judge gets the version of one piece, preferably one that the next read does not
confirm, and in the load another piece's version as a second read. (With only the first, another tester's 366 stale replies passed,
because the next read repeated them.) That counts as `incomplete_read`.

**Cost.** A finding describes a wrong piece as a whole block of that version.

**Limit.** [Further replies](unjudged-pieces.md) of such a read are judged only in part.
A piece of under 16 bytes may identify no version.
A store that can never write a block in one call has no atomic block writes, so concurrent clients can tear it.
Such a store needs a `block_size` that divides its chunks.

**Tests.** `test_short_reads_inside_a_block_cause_no_finding` in tests/independent/test_split_transfers.py,
tests/independent/test_joined_block_loss.py, tests/independent/test_joined_block_pieces.py and tests/targets/test_joined_blocks.py.
