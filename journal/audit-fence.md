# Audit: implicit trees, and judging blocks that are being written

**Problem.** Compare three replicas with a sharded history while writes continue, with no false
finding, at a cost that follows the written bytes.

Only the chosen designs were built. The others were rejected by reasoning, not by measurement.

## Trees

Stored trees with 1 MiB leaves would have to be updated by the judge on its hot path and be
checkpointed, and 2 PB has two billion leaves. Instead both sides build, per batch, the sorted list
of blocks that differ from the baseline. Prefix sums of keyed terms make any address range a node.
Nothing persists, the key is new each time, and leaving a block out is leaving out an entry. The
price is that the judges list their index for each batch, twice: to plan it and to build the tree.

The tree is only a filter. Every block of a differing leaf is judged against its legal contents, so
an error in the tree code can hide a finding, but not invent one.

Measured: 1 byte of traffic per 1.97 million audited on equal 1 GiB replicas. A default run exchanged
159 KB for 271 MB, rounds included, and 1.4 MB with 83 stale blocks. The descent splits address
ranges, not entry lists, so a root that spans files costs a few more levels.

## Blocks that are being written

Content that was already overwritten at generation `g` must be a finding even on a busy block.

1. *Keep each block's legal contents and each writer's last sequence as of `g`.* It decides in one
   heal window, but the backlog must hold these sets for 600 s, and it is right only if sequences
   reach each shard in order.
2. **Observe twice.** A stamp that a scan found was issued before the fence that followed. If it is
   illegal after that fence, it is overwritten. If the replica still holds it a heal window later,
   it is wrong. The backlog is 8 bytes per block, and the second look is the confirming read.

The second costs one more heal window, only for blocks that are never quiet. It misses a replica that
trails by more than the window but keeps changing, until the block is quiet.

**A mistake in the first version.** The second window was counted from the fence. The judges answer
at or after the fence, so a stamp could be overwritten later than that, and the window was too short.
It now counts from their answer.

## The backlog

Dropping the oldest entries when the backlog is full is wrong here: with a long heal window, no
entry would ever become due. It drops entries that are due but unaudited, and otherwise admits none.

## The deadline

The first version was one timer on the event loop. A coordinator that is paused for longer than the
timeout would wake up to `pending`. The deadline now adds up idle ticks, each counted for at most
0.2 s. Reading counts as progress only for a batch's first three attempts, so that a batch that
always fails at its end cannot postpone the verdict forever.

## Result

One default run for each of eight bugs, on a machine at a load average of up to 150: 463 of 507
injected blocks were reported, and no other block. Whether all 44 others had been overwritten was
not checked. The bug-free run passed. With the fence patched out, the test's correct store gives a
phantom mismatch on each of 14 blocks, and with the fence none.
