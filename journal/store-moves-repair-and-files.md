# Short windows, moves, repair and file operations in the reference store

The checker needed a store that has sub-millisecond races, moves its data, repairs a damaged copy,
and has a namespace. Each addition had to leave the bug-free store right. Alternatives without figures
were rejected by reasoning, not built.

## A bug that lasts 0.2 ms

`stale_replica` served its copy for 0.5 s *from the first read*, so any read found it. That hid the
checker's blind interval. A window that starts at the commit is realistic, but measured at the server
it ends before the acknowledgement has reached the client, unless it exceeds a round trip. No client
could observe it, and it would be no bug. So each acknowledgement carries the commit time, and a
session dates its next requests by that time plus its own elapsed time. The writer's window then
excludes both transits, without comparing two clocks. Other sessions count by arrival.

## Moves

| Question | Chosen | Rejected, and why |
|---|---|---|
| What moves | One replica of a group, with all of its chunks. It reuses the heal, and write fences move with it. | Single chunks between groups: two primaries must agree on a handover, and a write fence must follow the chunk. |
| When the placement changes | One compare-and-swap replaces the source, once the three remaining replicas are identical. | Add the destination, then drop the source: the placement would name an incomplete copy. Swapping in a degraded group: the fault generator, working from an older placement, could then destroy both current copies. |
| Who drives it | Each primary, towards a stored plan. A command is one write, and survives any crash. | The process that runs the command, which faults can kill. |

Two failures:

- A destination logged nothing if the group had never been written. After all three replicas had
  moved and all servers restarted, no server knew that it had the group, and none started an election.
  The test that replaces every server found it. Adding a replica now logs a record.
- In an even store, `rebalance` sometimes took back exactly the replicas that it had given away. The
  run was `inconclusive`, for a fault without effect. It now always leaves one of its groups.

## Repair

Checksums are stored apart from the data, because one inside the block would be rolled back with it.
The scrub compares a replica only with its own checksums. Comparing replicas would also repair what
`lost_heal` and similar bugs leave behind.

Repairing a block that nobody reads means reading everything within the heal window. That is cheap at
30 MiB per server and impossible at 10 GiB. Watching the files for foreign writes would be cheap at any
size, but no real disk announces its corruption. So the contract promises repair only where the scrub
fits, and runs without `corrupt_disk` pay nothing. A store that repairs during `verify` would remove
the evidence that the user asks for, so it does not.

## File operations

A logical log ("rename a to b") is not idempotent: replayed over files that already have the rename,
it destroys the target. That is now the bug `lost_rename`. Inodes with hard links would make a rename
cheap, but need reference counts that heal correctly. The log states results by path instead, and a
rename copies the file, which is affordable for small files.

A real bug in the first version: the rename of a directory logged only the removal of the directory
itself. If a new directory took the old name while a replica was down, the heal found a directory on both
sides, and left the old files in it. Random operations under faults had passed 40 seeds without showing
this. A test with 40 clients and one long outage showed it once. A rename now names every path that it
removes.

Writes are buffered in the client. A buffer in the primary would show unsynced data to other hosts,
but every handover and move would lose it, also when no fault is active.

## CPU time at a light load

Each of 400 servers gets about 50 writes and 50 reads a second, so it has nothing to batch, and pays
for wake-ups. These are the servers' CPU milliseconds per write and read, in three alternating runs of
`python -m benchmarks.filestore --only requests`, on ext4 in an 8-core virtual machine. Gateways add
0.3 to 0.55 in every variant.

| Variant | Runs |
|---|---|
| Before | 3.66, 3.76, 3.27 |
| Commit on the event loop while the disk is fast | 3.27, 3.13, 2.62 |
| Confirm a round of reads with one follower | 3.68, 3.27, 2.44 |
| Both (kept) | 3.01, 2.59, 2.34 |

Wrong guess: removing almost half of the wake-ups would almost halve the time. It saved a quarter. The
profile is now flat, with `fdatasync` and sending at a tenth each. Not built: read leases, which would
make the bug-free store depend on clocks, and dropping the reservation, which refusals need.

A tenth of the full shape (`benchmarks.scale --servers 40 --rate-per-server 50`, one run on the same
machine) acknowledged 1,963 of 2,000 block writes/s. The store used 2.8 cores, and the checker 3.8. At
that cost, the full shape does not fit on 32 cores.

In the most fragmented load of `randomized`, checksums and the scrub raised 18 servers from 2.1 to 2.9
cores (one run each, on a busy machine).
