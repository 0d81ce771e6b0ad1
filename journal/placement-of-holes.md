# The cost of locating holes

**Problem.** Two healthy stores ended `pending`: MooseFS with 16 sparse files of 8 TiB, and a sharded GlusterFS
with two of 1 TiB. All times below are from a machine with 32 cores and a load average of 80 to 240.

## MooseFS

`mfsfileinfo` asks the master once for every chunk index of a file, and has no option for a range. The adapter ran it
for every page of 4,096 extents, and for every single extent. A sweep was therefore quadratic in the file's size.

| Option | Result |
|---|---|
| Keep the output of `mfsfileinfo` for the file's other pages | Rejected: a finding needs a query that began after the read, and one extent would still cost the whole file |
| List the chunkservers' directories | Rejected: a chunk file names neither its file nor its index |
| Dump the master's metadata | Rejected: it is a periodic snapshot, and has no locations |
| A bulk request to the master | There is none in the source of 3.0.117 or 4.59.3 |
| **Send the tool's own request, for the requested indexes only** | Chosen. We had feared a tie to one version. The request dates from 3.0.26, and version 4 adds one byte |
| **Prove the holes by the master's chunk count** | Chosen too. Only chunk IDs are remembered, never a location |

One file of 8 TiB with 13 chunks, three alternating runs, with equal answers:

| | Seconds |
|---|---|
| Before: one page of the file's 32 | 20.6, 17.2, 17.9, so about 590 for a sweep |
| The first sweep, which gains only from the ranges | 8.0, 7.2, 7.0 |
| A later sweep, with the count | 0.39, 0.36, 0.35 |

The run with 16 files now passes in 205 s. After one with two such files, `verify` failed with `missing_replica` once one
copy of a chunk was deleted, and also with `unreadable_block` once all were.

Two traps. MooseFS 4 answers "no such chunk" both beyond a file's last chunk and for a chunk that the master has lost.
So only the count's total says where the holes at the end begin, and that error is never a hole. The first version
also asked about a remembered chunk that a truncation had removed, and called it unknown. MooseFS 3 hid that;
the comparison with `mfsfileinfo` on a build of 4.59.3 showed it.

## GlusterFS

An absent shard cost a hash query, a request to its replica set, and a failed lookup through the mount.

| Option | Result |
|---|---|
| List `.shard` through the mount | Rejected: it lists the whole volume for each page, and a lookup can heal a copy |
| Send every shard's path to every brick | Rejected by arithmetic: 200 KB per page and brick, and one `lstat` per hole |
| **Every brick returns its shard numbers in a range** | Chosen. A scanner lists the directory again only if its change time differs |

The listings only prove holes. A shard that any brick has, even as a link file or as the last copy, is located as before.
A page of 4,096 shards, 17 of which exist, three alternating runs with equal answers: 19.8, 17.7 and 15.9 s before,
and 0.31, 0.18 and 0.24 s now. The run ended `pending` after 129 s, and now passes in 40 s.

A wrong hole cannot give a pass for acknowledged data, because the audit counts such an extent as not compared. After
that run, `verify` failed with `missing_replica` once one copy of a shard was deleted, and with `unreadable_block` once all were.

## What remained

[Placement in bulk](placement-in-bulk.md) continues from here.

- MooseFS: each client host that is asked still pays 55 µs for each hole until it has seen all chunks of the file.
  That is 30 minutes for 2 PiB. A new chunk, or 4,096 chunks in one file, brings that cost back for the file.
  The judges know which extents were written, and could name the candidates that the count then confirms.
- The audit still handles each extent in Python, holes included, and in every pass. Its share of the 205 s was not measured.
- GlusterFS: while shards are being created, each query lists a brick's whole `.shard` again. That was not measured with
  many shards. A volume with one replica set reports no holes, so its scanners try to open every shard.
- A scripted file on GlusterFS still costs a request to every brick, for its parent directories. CephFS still starts
  `ceph` for each query. Both need the queries of many files to be batched by their caller.
