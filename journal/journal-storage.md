# Journal storage and group commit

All figures are from a shared 32-core virtual machine (load average 14 to 45).

## Segments do not roll by size

Rolling would need the metadata store every few seconds at peak, and one key per roll. Instead a
segment ends only at a failover, and is stored as numbered chunk files that are compressed while it
is open. Appends then survive a metadata outage of any length, a position maps to a file name without
an index, and a restart reads only the 32 MiB write-ahead log.

All copies of a segment are prefixes of one sequence, because an epoch has one leader. So nothing is
ever truncated, a stale frame in a reused extent is harmless, and holders need no metadata: each node
computes what it should hold.

## Compression

Synthetic records of 5,000 writers, Zipf 0.99 over 2 PB, blocks of 4,096 records:

| Encoding | Bytes per record | ns per record |
|---|---|---|
| Byte planes, zstd level 1 (chosen) | 15.5 | 89 |
| Byte planes, zstd level -1 | 16.0 | 68 |
| Byte planes, one zstd block per plane | 13.7 | 134 |
| Rows, zstd level 1 | 12.7 | 250 |

The guess that planes compress better than rows was wrong: an outcome repeats most of its intent, and
rows keep that match. Planes are 2.8 times faster, and just meet the goal of 16 bytes.

## The commit thread

This choice was later reversed for fast disks: see [speed-journal.md](speed-journal.md).

Peak load, three alternating runs each:

| Variant | Million records/s | Thousand records per CPU-second | Paced p50, ms |
|---|---|---|---|
| `fdatasync` in an executor thread (chosen) | 1.42, 1.12, 1.40 | 286, 297, 300 | 3.7, 4.2, 4.0 |
| A bare thread with a queue | 1.00, 1.13, 1.57 | 291, 332, 314 | 4.4, 3.7, 3.5 |
| `fdatasync` on the event loop | 1.47, 1.25, 1.35 | 340, 336, 345 | 5.2, 5.8, 6.2 |

The event loop variant saves 13% of the CPU time, but adds 1.5 to 2 ms to the median wait, and a
stalled disk would stop reads and heartbeats. The bare thread's gain is close to the noise. One batch
in flight instead of two gave 0.96 against 1.54 million records/s, in a single noisy run.

## Goals missed

| Goal | Measured |
|---|---|
| 3 times etcd's rate | 1.5 to 1.8 times, on about half its server cores |
| 5 times etcd's records per CPU-second | 2.6 to 2.8 times |
| Half of etcd's p99 | 0.34 to 0.70 of it |
| Paced p99 within 3 times raw `fdatasync` | 8 to 38 ms through 4 relays and 78 to 123 ms through 200, against 0.4 to 4 ms |

A request of 64 records costs about 220 µs of CPU time in all processes, and the goal allows 85 µs. A
bare RPC of that size costs 40 µs. The profile is flat: 43% kernel (17% in context switches and
wake-ups alone), 30% interpreter, 8% zstd, 7% NumPy. With 200 relays, each record is its own RPC, and the
nodes' event loops saturate. Not tried: one message per peer for all shards, one request per relay
and node for all shards, and compressing once at the leader instead of on every member.
