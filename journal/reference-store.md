# The reference store's protocol

**Problem.** Every defect of the bug-free store looks like a false finding, so it must be simple
enough to be right. It must still heal in time proportional to the missed writes, in a 2 PB address
space, and take 20,000 block writes/s in Python. `docs/reference-store.md` describes the result.

All figures are from a 32-core machine that was shared, at load averages of 10 to 45, as was its
disk. Alternatives without figures were rejected by reasoning, not built.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Ordering | One round at a time per group. Between rounds the in-sync replicas are identical and hold only committed data, so reads need no overlay and a heal needs no ordering rule. | A pipelined log with a commit index: lower latency, but reads must avoid uncommitted blocks, and a failover must truncate divergent tails. |
| What to heal | Each replica tracks the extents changed since all three were identical, and a heal copies the union. The sets are cleared by every healthy round. | A version per block: its memory and its comparison grow with all data ever written. |
| Healing under load | Copies travel in the rounds, ahead of the round's writes. | A background copy that repeats until it catches up: it need not converge under an unthrottled load. |
| Refusals | A reservation on every in-sync replica before anything is logged. | Letting a replica reject the round: the others have logged it by then, so it cannot be called refused. |
| Fences | A durable sequence limit per session and group. | Cancelling in the gateway: a paused gateway can still hold writes of a dead client, whose fence arrives through another host. |
| Seals | In memory. A starting server reads the epoch from the metadata store first. | A log record per seal, which adds a sync to each failover. |
| Failure detection | On demand, with one idle round per 2 s. | Heartbeats fast enough for a 0.5 s failover: about 10,000 calls/s on 400 idle servers. |

A failover after SIGKILL takes 30 ms, and the default load keeps a write in flight at one server only
a small share of the time. A kill would rarely have produced an unknown write. So a gateway fails its
next writes after it has lost a primary, and a healed server takes its group back, so that every
server is a primary. Default runs then had 24 to 33 unknown block writes.

## Throughput: the size of the log

The first version had 16 MiB log segments, and syncs the data files once per segment. Wrong guess:
that Python would be the limit. Offered 44,000 single-block requests/s (half writes, Zipf 0.99, nine
servers, no checker, 12 s):

| Storage | Requests/s | p99 latency | CPU per server |
|---|---|---|---|
| tmpfs, 16 MiB segments | 43,900 | 25 ms | 0.84 |
| Disk, 16 MiB (four runs) | 29,700 to 32,400 | 1.3 to 1.5 s | 0.3 to 0.4 |
| Disk, 48 MiB (one run) | 34,700 | 1.6 s | 0.45 |
| Disk, 128 MiB (two runs) | 43,800 to 43,900 | 85 to 88 ms | 0.65 to 0.7 |

The limit was the disk's rate of random writes. A longer segment writes a hot block once, and merges
neighbours. Segments now hold 4 s of the configured load, up to 128 MiB. The price is disk space and
a longer replay after a crash.

That change alone took a whole run (standard mix, 22,000 block writes/s offered, a 2 s kill every
5 s, 15 s, one run each) from 14,800 acknowledged block writes/s, with 37% of the reads abandoned, to
21,800 with none abandoned. An earlier run with 16 MiB, at a load average above 60, was
`inconclusive`. The logs alone write 270 MB/s at this rate, so a busy disk still misses it.

## Recovery and idle cost

`python -m benchmarks.filestore`, one run:

| Figure | Result |
|---|---|
| From SIGKILL of a primary to an acknowledged write, median of 3 | 30 ms |
| From SIGSTOP | 0.59 s |
| Heal after a wipe | 164 MiB/s; one sequential write with `fdatasync` got 184 MiB/s |
| Start of 400 servers | 4.7 s |
| 400 idle servers | 0.24 cores |

## Evidence of correctness

- `STAMPHUNT_SEEDS=45 pytest tests/filestore/test_random_faults.py`: 45 of 45 seeds were
  linearizable and converged, under overlapping kills, power losses, wipes, pauses, full disks,
  one-way stalls and metadata outages.
- 15 whole runs on 3 to 6 servers, with about 35 overlapping faults in 14 s, on real and emulated
  disks: no finding. Twelve passed. Three, all on 3 servers, were `inconclusive` because most reads
  failed; in the one that was examined, two of the three servers were down most of the time.

## Bugs

- `late_write` first meant to delay a write that was unknown anyway. The default scenario has only
  about 25 such blocks, and a late write is provable only after a later operation on its block. So
  the bug makes its own unknown writes, and lands on top of a later write.
- `early_ack` must be logged before a kill can lose the block, when its effect is not yet known. It
  is logged at once, and retracted if the block is flushed unread.
- Bugs were first activated by the first admitted client write. With a disk that was full from the
  start, every write was refused, and `refused_write_applied` never fired. A test found that.
