# The journal's commit path

## Problem

The whole checker reached 364,000 block writes/s. Each journal process used 85% of a core, clients
12%, relays and judges 20%. The journal processes were as busy at 20,000 block writes/s, where a record
waited 3.4 ms for a disk whose `fdatasync` takes 0.24 ms.

In a profile of one node at peak, on a shared machine, 46% of the time was in the kernel, and `futex`
(14%) cost more than `fdatasync` (8%) or socket writes (9%). The commit thread needed the GIL three
times per group, and a compression thread 64 times per chunk. uvloop drops the GIL between callbacks, so
each hand-over stops the event loop for two thread wake-ups, which are slow in a virtual machine.

## Variants

Commit 2fb6ed6 selects them by environment variable. One run each, on an idle 32-core
machine: 4 s of `whole_run peak` and `rated`, and 1.5 s of the journal benchmark on five cores. The
first row is a low sample: longer runs of that design gave 339,000 to 386,000.

| Commit | Other change | Peak, thousand block writes/s | Rated wait p50 / p99, ms | Million records/s |
|---|---|---|---|---|
| Thread | | 261 | 4.9 / 9.7 | 1.20 |
| Thread | 1 batch in flight, not 2 | 328 | 4.7 / 8.2 | 1.35 |
| Event loop | | 445 | 2.9 / 5.5 | 1.75 |
| `pwrite`, then Linux AIO `fdatasync` | | 465 | 3.0 / 6.0 | 1.49 |
| Linux AIO, `O_DIRECT` and `RWF_DSYNC` | | 438 | 2.1 / 4.7 | 1.85 |
| Event loop | Whole-chunk compression | 523 | 2.4 / 5.8 | 1.63 |
| Event loop | The same, 1 batch in flight | 530 | 2.3 / 5.8 | 1.64 |
| Direct AIO | Whole-chunk compression | 526 | 2.1 / 4.7 | 1.85 |
| Direct AIO | The same, 1 batch in flight | 522 | 2.3 / 5.5 | 1.81 |
| Direct AIO | The same, 4 batches and 16 requests in flight | 562 | 2.0 / 4.7 | 1.82 |
| Direct AIO | The same, clients' window 32,768, not 16,384 | 586 | 2.2 / 4.7 | 1.76 |

## Decisions

- **Commit on the event loop** while commits average under 3 ms, else on the thread. By itself: about
  22% at peak over the thread's usual rate. An earlier test on a busy, slow disk found the opposite
  ([journal-storage.md](journal-storage.md)), hence the switch; its threshold was not tuned. The price:
  a fast disk that stalls silences its node like a pause, which the protocol already survives.
- **Direct AIO was not kept**, although it is 6 to 13% faster in the journal benchmark and never blocks.
  It gains nothing for the whole checker, needs raw system calls per architecture and a fallback, and
  would put the write that durability rests on outside the simulation.
- **Compress a chunk in one call**: 17 to 20% at peak by itself, and nothing in the journal benchmark.
- **Double the unthrottled window**: 11% by itself. The checked fraction falls from 0.488 to 0.461, so
  checked writes per second rise by 5%.
- Deeper pipelines were not kept: 7% in one run, and less coalescing when 200 relays overload a node.

Together, in 10 s runs: 1.84 times the baseline ([baseline.md](baseline.md)).

## All copies, or two of three, on an idle machine

The leader's part of commit c5014a1, applied to the current code. Three alternating runs.

| Confirmation | Million records/s | Its p99, ms | Rated wait p50, ms | Rated wait p99, ms |
|---|---|---|---|---|
| All copies | 1.87, 1.62, 1.70 | 23.4, 21.4, 24.2 | 2.8, 2.8, 2.7 | 5.3, 5.8, 5.3 |
| Two of three | 1.93, 1.77, 2.06 | 19.5, 20.6, 17.4 | 2.3, 2.4, 2.5 | 4.3, 5.3, 5.1 |

Two of three is 4 to 17% better in the medians. With direct AIO it gave the whole checker nothing
(517,000 against 526,000). All copies stays, for the recovery reasons in
[journal-confirmation.md](journal-confirmation.md). All nodes shared one disk.

That design reached 2.2 times etcd's rate and 2.4 times its records per CPU-second, with a rated wait
p99 of 5.5 ms. [journal-request-cost.md](journal-request-cost.md) continues from there, and revises the
number of batches in flight.
