# Sharing the judge's event loop

All figures are from five cores of a shared 32-core AMD EPYC machine, at a load average of 30 to 60
and briefly more. A round trip took 2.5 times as long as on the idle machine.

## Problem

On 250 machines, a history node was destroyed. Its shard moved in 6 s, and the judge lag was then
often 1 to 4 s. `python -m benchmarks.judge_takeover` reproduces the shape: generated writes, the
scrub queries of 400 replica sets, and one stopped node. The old code reached a p99 of 0.25 to 0.9 s
there, and 1.5 s once, but never 4 s. The result has not been confirmed on separate machines.

## Profile

The judge with two shards spent 4% of its time on the log, and 80% on the audit's searches.

- **Yielding is not priority.** Each of up to 16 searches yielded after a step of 10 ms or more, so
  one iteration of the loop took a step of each. Reading a chunk takes several iterations, and
  applying it one per slice. Twice the shards meant twice the wait for each iteration.
- **The audit took a waiting judge for an idle one.** 60% of the time went to grouping addresses by
  replica set, which was meant for the time after the last write. Its test was that nothing had changed
  since the previous search, which is often true between two chunks.
- **Every download waited 0.5 s** for the probe of the lost node, four files at a time.

The first version of the benchmark was wrong twice. Its client started before the judges and so used
other nodes from the start, and its load came in bursts, between which the audit saw no change.

## Changes

`get_judge`, which a long query calls before each step, now admits one step at a time. After 2 ms of
steps, arrived requests and chunks go first. A backlog defers queries by at most 10 ms per turn, so
neither side starves. A download starts with the first node that replies.

| | Lag p99, one shard, ms | Two shards | Takeover, s | Scrub rounds/s, one / two shards |
|---|---|---|---|---|
| Before, 4 runs | 251 to 572 | 355 to 710 | 4.6 to 5.1 | 28 to 35 / 16 to 18 |
| Scheduler and downloads, 1 run | 85 | 89 | 3.1 | 15 / 8 |
| With the audit's cheaper searches and the changes below, 3 runs | 37 to 163 | 81 to 170 | 3.0 | 189 to 210 / 138 to 149 |

The scheduler alone halved the audit's rate: the log got the time that it needed, and the grouping
was discarded more often. Of the 3.0 s, 2.5 s are the client's ping interval and timeout. They stay,
because a busy judge that looks dead makes things worse ([judge-service.md](judge-service.md)).

Not built: a process for queries. It would need its own copy of the cache, or a checkpoint per query.

## Block queries

The goal is a p99 of 5 ms, and the lookup takes 0.12 ms. Every call over 1.5 ms was logged during
`python -m benchmarks.history growth`. The garbage collector never appeared.

| Stall of the loop | Length | Change |
|---|---|---|
| A slice of records; a request waited for up to three | 2 to 3 ms | Slices of 1 ms, and six iterations between them |
| A merge step of the block index | 10 ms, in every slice until the merge ended | On a thread |
| Writing a merged segment | up to 170 ms | On that thread |
| Listing the active slots for a checkpoint | 10 to 15 ms | No longer scans the cache |
| Flushing changed blocks for a checkpoint | up to 27 ms | None |
| Growing or evicting the cache | 37 ms and more | None |

The GIL's switch interval is now 0.5 ms, as in the journal. These were measured together, in nine
steps up to 12 million writes, round trip included: the p99 went from 3.8 to 8.8 ms (median 6.2) to
4.0 to 9.9 ms (median 5.3), at a p50 of 1.7 ms. That is close to the noise, and the goal is not shown
on this machine. The clear gain is in steps with a large merge: two had a p99 of 17 and 23 ms and a lag
p99 of 441 and 548 ms before the merge thread, and none afterwards had a lag p99 over 32 ms.

What remains changes the cache that a query reads, so a thread would not help. It takes under 1% of the
time with a checkpoint every 2 s, and the default interval is 30 s.

## Lag at peak

The judge waited for the operation index whenever that wrote a run, for about 100 ms. The index may
now fall 524,288 records behind. With 12 million Zipf writes, offered at 400,000/s on three cores, the
rate rose from 317,000 to between 358,000 and 372,000 (with the judge's own faster kernels), and the lag
p99.9 fell from 240 and 312 ms to 93 and 202 ms. The p99 stayed at 60 to 97 ms. Of the median of 26 ms,
20 ms are the deliberate wait for a larger chunk.

## On 250 machines

In the repeated full-shape run, the judge lag p99 was 46 ms, against 4,380 ms before. After the history
node was destroyed the lag reached 2.2 s for three seconds, and then stayed under 0.3 s with two shards on
one judge.

## Lag while a judge is paused

With a history node paused or cut off for 3 s of an 8 s load, the lag p99 is 2.7 and 3.7 s, against a goal of
1 s. That shard's records wait until a client gives up on the judge: 0.5 s until a ping, and 2 s for its
reply. The load goes on meanwhile. `baseline` shows under 100 ms with the same timeouts. In one traced run,
the sampled lag rose by a second per second to 2.6 s, the ping timed out 2.55 s after the pause began, and the
lag was 35 ms again two samples later. That run's p99 was 71 ms all the same. A replay is not counted, so the
p99 shows the delay only if the shard has returned to its own judge by the end of the run. In `baseline` it
never returned.

Not built: a shorter timeout, for the reason above, and a standby judge per shard, which doubles the
judges' CPU time and memory to report a finding 2.5 s earlier.

## Memory

A history node's private memory is 341, 456 and 493 MiB after 7, 22 and 72 million writes, so it is not flat
from 7 million. Most of the rise ends with the third step. In a run to 36 million writes, a journal process
stayed between 65 and 87 MiB while the node went from 392 to 469, so the rise is in the judge. That fits its
block cache and merge buffers reaching their limits; it was not broken down further. Allocating them at the
start would make the figure flat only by making it higher, and the node stays at half of the goal of 1 GiB.
