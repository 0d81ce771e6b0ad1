# Thousands of timeouts

**Problem.** At 15,000 timeouts a second the judges fell 67 s behind, the reference clock stopped answering, and the load paused.

**Method.** A live run at a quarter of the size (625 clients, 5,000 writes/s, a slow disk on all 12 servers) showed the lag, but the
machine's load average was over 300, so its times say little. An offline benchmark, since replaced by a live one, therefore computed the lag from CPU time,
on that run's saved log or on a generated one: one shard's share of 20,000 writes/s, with 553,000 timeouts in 100 s.
Each figure is one run on that busy machine. Repeats of one version differed by about 20%.

## What each change gains

| Change | Measured on | Before | After |
|---|---|---|---|
| Counters for the stage's status | Generated log, without heal rule and checkpoints | 55.1 CPU-s, lag p99 2.4 s | 6.7 CPU-s, lag p99 0.04 s |
| A sample of the unacknowledged writes in the heal rule | Generated log, at the end of the storm | 109,264 open obligations; report 16 ms, checkpoint 66 ms, garbage collection 103 ms | 9,696; 2, 17 and 7 ms |
| Checkpoints are compressed and written on a thread, their active blocks are found by a scan of the cache, and the heap is copied once | Generated log; the third checkpoint, with a heap of 229 MiB | 1.72 s on the event loop, lag p99 1.02 s | 0.68 to 0.73 s, lag p99 0.22 to 0.26 s; three runs |
| `clock-N` | Not measured | A judge's longest step delayed every exchange | A judge cannot delay one |

**The stage.** An abandoned read keeps its row for 30 minutes. Each status query scanned that table twice with NumPy, 9 ms each time, and
so did each batch, for the snapshot that queries get while a thread orders. The kernels now count open writes by writer and unreported ones
by host. Checkpoints do not store the counts, so their format is unchanged: a restore, or a resize of the writers' table, computes them again.
A faster scan would still have followed the backlog. A second table for reads would have needed two lookups wherever a host or writer ends.

**The heal rule** took over 70% of the recorded log's replay. It sampled acknowledged writes, but opened an obligation for every unknown one,
far more than an observer can read.

**Checkpoints.** The three changes ran only together. One profile of the third checkpoint before them, and one after, divide the gain:

| CPU seconds on the event loop | Before | After |
|---|---|---|
| Compression | 0.63 | 0.04, of the heal rule's state |
| Copies and encoding | 0.47 | 0.28 |
| Finding the active blocks | 0.16, by a walk of the heap | 0.02 |
| `check_invariants` | 0.32 | 0.33 |

The encoding is the capture's only copy of the heap, and stays on the event loop because it holds the interpreter lock. The thread takes
0.7 to 0.8 CPU-s, and delayed another thread by at most 21 ms. The files' formats are unchanged. Checking the invariants on the thread was
rejected: the flush of the dirty blocks would walk unchecked pointers, and would erase the dirty list that the check verifies.

**The clock.** A thread in the judge would share its interpreter lock with kernels and garbage collections, and the journal's process
is busiest at the same times. A forked process costs two ports. It also lets hosts go on journaling while all judges are paused, which made
`test_deadline_of_a_write_is_enforced_while_no_judge_has_its_shard[judge_outage]` pass. A test that kills only judges no longer causes a failover:
`test_separate_clocks.py` and the ordering simulation do, and `HistoryCluster` keeps each clock in its judge's process for that purpose.

## The observer in a live run

On 32 idle cores, the live run had a lag p99 of 19 s and paused for 39 of 100 s. The benchmark has no observer and no polls, and showed 0.25 s.
A live run with three shards, each with its full share, was then profiled with py-spy at a load average of 100 to 400. It paused for 41 s
and had no replay.

| Share of the event loops' samples, in 20 s | During the storm | From its end on |
|---|---|---|
| `take_due_watches`, which scanned all watches in each pass and sorted the due ones | 43% | 25% |
| The polls' scan for holds and the backlog | 20% | 25% |
| Judging, with the heal rule | 15% | 30% |

| Change | Measured on | Before | After |
|---|---|---|---|
| Heaps of watches. The rule reports the addresses that it changes | 100 passes over 30,000 due blocks | 6.6 CPU-s | 0.6 CPU-s |
| The same | 100 passes over 30,000 blocks that wait for the end of a fault | 3.0 CPU-s | 2.1 CPU-s |
| Holds and backlog create no tuple per copy | One scan of 30,000 obligations | 262 ms | 116 ms |
| Prefix sums of the stalls in `_extend_window`, which had 13% during the storm | Not timed | One step per stall | Binary searches |
| A matched block waits in a heap until the rule reaches it | Not timed | One visit per pass | One visit |

Each figure is one run. The old and the new code chose the same blocks in the same order in those passes, and had the same results for 41 random
sets of obligations and 100,000 random sets of stalls. A second live run, without the last change, was stopped at 58% with lags of up to 10 s.
At a load average of 270 that says little, since it lagged by 7 s before the storm. `take_due_watches` still had 31% of its samples.

## Live runs on an idle machine

`timeout_storm.toml` on 32 cores, with the output directory on a tmpfs, alternately. All runs passed, with no finding and no failover of the clock.

| Version | Lag p99, s | Paused, s | Acknowledged writes, thousands | Checker CPU-s |
|---|---|---|---|---|
| 2d096e4 | 8.8, 8.4, 6.5 | 17.9, 4.6, 3.2 | 628, 704, 748 | 3,158, 3,476, 3,473 |
| The heal rule, before the observer's heaps | 19.1, 16.8, 20.8 | 41.4, 37.2, 38.6 | 366, 360, 372 | 2,021, 2,051, 2,173 |
| With the heaps, on a busier host and not alternated | 12.9, 10.0, 10.9 | 24.8, 26.9, 28.1 | 475, 531, 523 | 2,760, 2,426, 2,626 |

The offline benchmark's 0.25 s was misleading, because it has no observer and no polls.

## Why the judges still lagged

Five causes, of which only one was the observer's CPU time. `python -m benchmarks.timeout_storm` is now a whole run, and prints how long each kind of process waited for a core.

| Cause | Evidence | Change |
|---|---|---|
| The machine is saturated, and Linux divides the time by process | 2d096e4 on 32 idle cores, with a load of 40 s: the judges ran for 75 to 87 s, and their event loops waited for a core for 57 to 82 s. The clients ran for 506 to 659 s | Over 256 clients beside a judge get `SCHED_IDLE` |
| Replays. A shard judges nothing meanwhile | Four in 60 s of one shard, of up to 6.8 s. Two were for a single write, whose client had been descheduled. The reference store also answers reads over 30 s after their timeout | Reads stay open for 90 s. With 40 hosts the watermark waits 0.9 s instead of 0.15 s. A write's end that is under 1 s late is not corrected |
| With 40 hosts or more, a scan takes place once a second, so the observer took every host for silent | By reading: each pass then added up to 1,024 unsampled blocks | The limit follows the scan interval, and those blocks are sampled |
| A lagging judge let `audit.find_written` time out, so its neighbors followed and observed its shard too | At 400 servers: 19 followers for 6 shards, a lag p99 of 67 s, and judges at 100% with the load paused | A judge that advances answers "pending" |
| Work that followed the backlog | At 400 servers, after the loss of three machines: `_decide_blocks` had 36% of the samples, and `_decide_heals` 11% | See below |

| Change | Measured on | Before | After |
|---|---|---|---|
| Holds and backlog come from an index of the obligations | 150 polls in the replay of a shard of 400 servers | 3.0 CPU-s | 1.5 CPU-s |
| `_decide_heals` uses each server's oldest block | The fault updates of that replay | 9.4 CPU-s, at most 221 ms | 3.3 CPU-s, 29 ms |
| Deadline caches outlast an update | The same | 3.7 CPU-s, 31 ms | 2.4 CPU-s, 16 ms |
| A block's result skips what cannot change a heal | The observations of that replay | 9.5 CPU-s | 8.6 CPU-s |
| An update retries about 128 of the closed blocks that wait for a watermark | Not timed: that log has no such backlog | All | |
| Idle priority alone | One shard and 625 clients on 6 busy cores: the judges' wait for a core; lag p99 | 67 s; 14.1 s | 22 s; 11.9 s, with replays |
| Reads open for 120 s, and the later watermark | One shard and 300 clients on those cores: lag p99; replays | 7.4 s; 4 | 7.1 s; 2, each for one write fence |
| No such correction, a sample of 2,048 instead of 8,192, a longer backoff under a backlog, and two thirds of the loop for the log. They ran only together | The same | 7.1 s; 2; 21,000 open obligations | 1.2 s; 0; 9,300 |

Each figure is one run. With the former sample of unknown writes, the replay gave the same results, holds and backlog before and after.

Rejected: an observer in a process of its own, since the judge of one shard needed only 30 CPU-s in that run. A hard limit on the sample,
since one long fault would then leave nothing for the next. A replay in the background, since its results must not depend on timing.

`timeout_storm.toml` on 32 idle cores, alternately. All runs passed, with no warning about the clock.

| Version | Lag p99, s | Paused, s | Acknowledged writes, thousands | Checker CPU-s | To the verdict, s |
|---|---|---|---|---|---|
| 2d096e4 | 12.4, 10.0, 12.4 | 24.5, 14.7, 16.4 | 590, 651, 593 | 3,038, 3,084, 2,948 | 96, 102, 97 |
| 9e42ccd9 | 0.84, 0.77, 0.84 | 0, 0, 0 | 888, 880, 877 | 2,872, 2,894, 2,842 | 116, 118, 116 |

The verdict comes 20% later, after 48% more writes. The goals of 0.5 s and 900 CPU-s are missed.

## Wrong guesses

- The index of the obligations and the limit for silent hosts looked sufficient. With a load of 40 s on 32 idle cores, the lag p99 was 16.8, 5.9 and 6.5 s, against 10.9, 5.7 and 12.9 s of 2d096e4.
- A hot block with 28,000 unknown versions looked quadratic in the judge. The judge took under 2 s for the whole log.
- Passing the heap to the manifest's encoder as a memoryview seemed to gain nothing. The gain was below the noise of the whole benchmark, and a profile shows it.

## Still open

- A checkpoint's capture still follows the number of open operations, so the largest lag is 0.7 s. A longer storm makes it larger.
- One observation of thousands of blocks is one step of the heal rule: up to 1.6 s in the recorded log.
- Each release still passes over the events that end abandoned reads, which wait for 90 s: about 1 ms per batch at 150,000 events.
  `list_unreported_writes` scans the table while a host is silent, in 6 ms instead of 22.
- The clients alone take more than the goal of 900 CPU-s: about 500 in 40 s of load.
- One shard with all 625 clients on 6 busy cores still has a lag p99 of 6.8 s and pauses for 2.5 s, against 14.1 and 14.5 s. Both runs were `inconclusive`, because of stalls.
- The default run on one core pauses its load for 14 to 18 of 30 s. A session for each judge, and so a share of its own, made the lag worse: 21 to 198 s against 20 to 27 s.
- A poll still visits every watched violation and every missing copy.
- A replay still stops its shard, so a reply that comes over 90 s after its timeout causes a lag of seconds.
