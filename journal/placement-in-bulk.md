# Placement in bulk

**Problem.** After [the first fix](placement-of-holes.md), the audit still handled each of the 33.5 million extents of 256 sparse files
of 8 TiB, in every pass. A stored shard cost a call through the mount, and each Ceph query started the program `ceph`.
The goal was 20 µs per extent, and no cost for a hole.

## Locating a stored extent

`python -m benchmarks.placement STORE` locates 102,400 extents through the RPC service, one page after another. The store and the
checker shared four cores of a machine with a load average of 150 to 300. Each process made three sweeps. MooseFS and CephFS had two
alternating processes per version, and GlusterFS had one. The shards are empty files that were created on the bricks, the chunks are
1,024 real ones that `mfsappendchunks` repeats, and Ceph's map needs no objects.

| | Before: µs | Of the checker's CPU | Now: µs | Of the checker's CPU | One script's files, ms |
|---|---|---|---|---|---|
| GlusterFS, 6 bricks | 746 to 858 | 175 to 198 | 15 to 17 | 21 to 25 | 121, now 52 |
| MooseFS | 58 to 64 | 45 to 52 | **47 to 56, a miss** | 14 to 17 | 11 to 15, now 12 |
| CephFS | 78 to 86 | 78 to 85 | 3.8 to 5.2 | 3.6 to 5.1 | 237 to 286, now 9 to 13 |

**GlusterFS.** The listings now locate shards too. A name alone cannot tell a link file or a migration from data, and a change of
mode does not change the directory. So each brick calls `lstat` for the requested shards that it has, which is over half of the CPU time.
A request has runs of numbers, because one range per file would make scattered queries inspect everything between them. Files use the
same rule: their paths travel with the request that already inspected their directories. Whatever the rule doubts takes the old path.

**CephFS.** The hash is computed for a page at once. The map comes through a lasting `librados` connection. The two were not measured
separately, but the script's time is nearly all the second. A script had started `ceph` up to twice per name, one after another, within
the fixed timeout of one RPC. That was the cause of the timeouts on an overloaded machine. `ceph` remains for set-up, and for a
host whose library cannot reach the mount's cluster.

**MooseFS** has no request that returns the locations of several chunks.

| Option, per chunk | µs | Result |
|---|---|---|
| Eight connections to the mount's proxy, with a thread each | 58 to 64 | Before. We had blamed the proxy alone, but the checker used almost a core too |
| **The same connections in one thread** | 47 to 56 | Chosen. It cuts the checker's CPU to a third. `mfsmount` spends 54 to 59 µs, and the master 18 |
| 2, 32 or 64 connections | 80, 51, 54 | One run each. The four cores are the limit |
| Register at the master with the mount's session, and pipeline | 7.9 | Rejected. The master of 3.0.117 sends a lock's wake-up to the first connection that has the session, so the query could take it from the mount. The master of 4.59.3 has no such registration |
| Register a session of its own | | Not built. It needs the master's address and the export's password. It is the likely way to the goal |

## Holes

| Option | Result |
|---|---|
| Make each step of the audit cheaper for a hole | Rejected by arithmetic: 8,192 parts in each of several passes |
| Audit only what the store lists | Rejected: an extent that its metadata loses would be skipped |
| Audit only what the history has | Rejected: a write that is misdirected into a hole would be skipped |
| **Plan the parts over both, and list again at the end** | Chosen |

The written extents also tell MooseFS which chunks to ask about, and its count then proves the rest to be holes. A search of the
history covers 16,384 blocks, and the next 4,096 extents then count as written. That number doubles while the area is dense, so that a
full store takes few searches. The plan holds the runs in at most 768 KiB, and absorbs the narrowest gaps beyond that.

With 256 files of 8 TiB, a healthy MooseFS passes in 74 s and a sharded GlusterFS in 44 s, with a heal window of 10 s. `verify` then gave:

| Damage | Finding |
|---|---|
| One copy of a shard is deleted | `missing_replica` |
| All its copies are deleted, with their GFID links | `unreadable_block` |
| Only their names are deleted | None, and the extent is pending as not compared. The mount probably still read it by its GFID |
| Bytes are written into a MooseFS hole at 5 TiB | `corrupt_block` |

The first attempt passed, because it deleted empty last shards, whose absence is legal.

## What remains

- CephFS lists nothing, so its scanners still look for every object of a sparse file.
- The poll of the first 65,536 extents still asks MooseFS about their holes, unless it has seen all chunks of their file.
- The scrub and the verification under load still visit pages of holes.
- A query of GlusterFS asks every brick, and a brick lists `.shard` again after any change. Neither was measured beyond 6 bricks, or with
  many shards under load.
- MooseFS and CephFS locate a script's files one after another.
