# Confirming a record: all copies, or two of three

## Problem

A segment has three members. Waiting for two hides one slow disk. Waiting for all three makes every
failure, also a follower's, a resealing.

## Measurements

`python -m benchmarks.journal --seconds 2.5 --cases peak paced_4_relays`, alternating, three runs
each. The machine was shared (load average 14 to 45 on 32 cores), and all nodes used one disk, which
understates what two of three could gain from independent disks.

| Variant | Peak, million records/s | Peak p99, ms | Paced p50, ms | Paced p99, ms |
|---|---|---|---|---|
| All copies | 1.42, 1.12, 1.40 | 21, 31, 21 | 3.7, 4.2, 4.0 | 6.0, 7.0, 7.5 |
| Two of three | 1.60, 1.66, 0.98 | 16, 17, 84 | 4.5, 3.8, 5.4 | 22, 7.2, 32 |

Two of three was about 15% faster at peak in its two good runs, and no better at a paced load. The
noise is as large as the difference. It is commit c5014a1, tag `journal-two-of-three`. That variant
was benchmarked with its answers checked, but not run through the fault tests.

## Decision: all copies

Recovery decides it. A restarted process cannot know whether its disk is an old copy, so only a
process that never stopped can prove that a record was not confirmed.

- With all copies, one such member is enough. A leader that is killed, followed by a second node
  that restarts on an old disk, recovers at once.
- With two of three, recovery needs two such members, or else an answer from all three. After a
  power loss with one node gone for good, a record may be on the lost node and on one survivor only,
  so that survivor's disk would be the sole evidence.
- With three nodes, each leads a shard, so any failure stalls some shard in both variants. The
  longest wait at peak is 191 ms after a kill and 542 ms after a pause.

The price: while the metadata store is down, a follower's failure stops the shard.

## Old disks

A start counter on the disk does not work: an old copy counts up again and passes for a new one. The
disk lists the random incarnations that used it instead. That still misses a copy taken during the
last incarnation, so the leader saves its committed position every second, and clients report theirs
when they look for a leader. These positions only ever prove a loss, never its absence.
