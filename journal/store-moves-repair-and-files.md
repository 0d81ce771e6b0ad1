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

Writes are buffered in the client. A buffer in the primary would show unsynced data to other hosts,
but every handover and move would lose it, also when no fault is active.
