# Judge failover, checkpoints and the findings ledger

All figures are from a shared 32-core AMD EPYC machine, at a load average of 14 to 77.

## No leader among the judges

The judge is a function of the committed log, so two judges of one shard give the same answers. A
client that gets no reply simply asks the next node, which starts from the published checkpoint.
The client passes the highest position that it has seen, so answers never go back in time. The
alternative, an owner per shard with epochs, would add a second fencing protocol and gain nothing.

The one shared resource is the checkpoint. Naming blobs by their content looked natural, but then
one judge can delete a blob that another is about to publish. Instead a publisher shares blobs only
with the checkpoint that it replaces by compare-and-swap, and uploads all others under new names.
Two live followers would then upload everything in turns, because their files differ. So a follower
that sees another's checkpoint waits three intervals before it publishes.

Restarting a node took 1.3 to 1.7 s from 1.8 to 18 million writes, imports included. One restart in
ten took 11.6 s. Kernel sources were being edited at the time, so a recompilation is the likely
cause, but that was not confirmed.

## Failure: a busy judge looked dead

Records were first applied in slices of 8,192, which is under 2 ms for legal single blocks. With a
million violations in requests of 250 blocks, one slice blocked the event loop for many seconds. The
pings failed, the client moved on, and every node ended up judging every shard.

| Slices | A million violations judged in | Resident memory per judge |
|---|---|---|
| 8,192 records | 67 s | 470 to 580 MiB |
| 256 to 8,192 blocks, following the time of the last slice | 26 s | about 260 MiB |

Each was run once, and the first at a higher machine load. After 39 s the coordinator had the exact
count and 9,000 findings with their operations, at a peak of 329 MiB.

## Failure: a wrong judge lag

The journal reports an age of 0 when it does not know the age. The first version then took the time
since the judge had last caught up, which under a batched load is the idle time between batches: the
p99 lag read 310 to 480 ms. That estimate now applies only while there is a backlog, and the p99 is 7
to 170 ms.

## Findings are notes in the journal

A finding is appended to the shard of its block, with the position up to which violations are
handled. A restarted coordinator and `check DIR` read the same notes, and equal findings have one
order. A test with 76,600 findings showed a wrong guess: if each reader applies the limit on
detailed findings itself, which ones it keeps depends on the order in which it reads the shards. The
writer now decides before it appends.

The exact count needs every key. Keys are 16 bytes in sorted runs, and runs above 524,288 keys go to
temporary files, so 2 million findings keep less than 17 MiB of keys in memory. A 64-bit hash would
halve that, but would no longer be exact.
