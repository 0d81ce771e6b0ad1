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

## Memory that grew in a soak

`python -m benchmarks.judge_soak` kills one history node every 25 s, and fills and pauses a second. The
figures are anonymous resident memory in MiB, which includes about 100 shared with the parent process.
Each version ran once.

| Version | Judge without faults, minute 1 / 7 / 18 / 26 | Judge that restarts and takes over shards |
|---|---|---|
| Before | 124 / 166 | 129 / 219 |
| `malloc_trim`, and a new index buffer after each flush | 115 / 148 / 174 | 117 / 187 / 270 |
| Also one arena, and a full collection every 20 s | 116 / 128 / 133 / 135 | 119 / 151 / 151 / 148, at most 173 |

The first guess, that `malloc_trim` would be enough, was wrong. Free memory in the heap kept growing,
probably in the arenas of the shards' threads. Closed shards also stayed alive, because Python had not run
one full collection. The last two changes were measured only together.

In minutes 27 to 29, the judge without faults stood at 152 to 154. The next section has a cause of such steps.

## The step came from a second arena

The soak was repeated for 36 minutes, with `/proc/PID/smaps` sampled every 3 s. The step recurred at minute 17. It lay in
a 64 MiB-aligned region, a malloc arena that should not have existed: the limit was set by a task that ran only after the
metrics server had started its thread. `malloc_trim` does not shrink the top of such an arena. The limit is now set
before the event loop exists.

The figures are the lowest sample of each minute for the judge without faults, in MiB. Each run was made once.

| Version | 4,000 block writes/s, minutes 2 to 16 | Minutes 17 to 34 | Of that, the second arena | 16,000/s, minutes 2 to 34 |
|---|---|---|---|---|
| Before | 146 to 159, median 149 | 159 to 179, median 161 | 6, then 15 to 19 | 159 to 205 |
| After | 129 to 144, median 133 | 131 to 148, median 135 | None | 149 to 209 |

The machine was shared. The values of 141 and 148 in minutes 30 and 31 came at a load average of about 300, and minute 33
was back at 135. At 16,000/s the noise exceeds a step. That the larger flushes of the operation index grew the arena
fits the times, but was not shown.

## 1,024 shards on three nodes

A run of 5 s on 16 MiB took minutes. With the default region size, only four of the shards held a block,
and the others are now left out: 9 s. With 4 KiB regions all shards are in use, and the run ended `pending`
after 131 s. The figures are single runs at load averages of 35 to 85.

| Change | Result |
|---|---|
| One ping per judge, not per waiting call; no timeout while the judge answers calls of the same kind; checkpoints spread over the interval | `pending` after 127 s |
| Also: the scheduler wakes all waiting queries, and lengthens their quantum; watermarks skip the index thread | `pass` after 14 s, and 29 s with the saving of the history |

The scheduler used an `asyncio.Lock`, which admits one waiter per iteration of the event loop. With 341
shards an iteration is long, so queries timed out, and other judges began to follow the same shards.

## CPU with 200 hosts

200 hosts with one client each and a clock of their own, 20,000 single-block writes/s and as many reads,
the `memory` adapter, on one machine with 8 cores, of which 5 to 7 were busy. One run each.

| History nodes | Journals, cores | Judges with the reference clock, cores | Median blind interval | The same before the hosts' exchanges were staggered and repeated less often |
|---|---|---|---|---|
| 3 | 0.28 | 0.34 | 0.8 ms | 1.6 ms |
| 12 | 1.15 | 0.53 | 2.9 ms | 6.3 ms |
