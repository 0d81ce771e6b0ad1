# Thousands of timeouts

**Problem.** At 15,000 timeouts a second the judges fell 67 s behind, the reference clock stopped answering, and the load paused.

**Method.** A live run at a quarter of the size (625 clients, 5,000 writes/s, a slow disk on all 12 servers) showed the lag, but the
machine's load average was over 300, so its times say little. `python -m benchmarks.timeout_storm` therefore computes the lag from CPU time,
on that run's saved log or on a generated one: one shard's share of 20,000 writes/s, with 553,000 timeouts in 100 s.
Each figure is one run on that busy machine. Repeats of one version differed by about 20%.

## What each change gains

| Change | Measured on | Before | After |
|---|---|---|---|
| Counters for the stage's status | Generated log, without heal rule and checkpoints | 55.1 CPU-s, lag p99 2.4 s | 6.7 CPU-s, lag p99 0.04 s |
| A sample of the unacknowledged writes in the heal rule | Generated log, at the end of the storm | 109,264 open obligations; report 16 ms, checkpoint 66 ms, garbage collection 103 ms | 9,696; 2, 17 and 7 ms |
| `clock-N` | Not measured | A judge's longest step delayed every exchange | A judge cannot delay one |

**The stage.** An abandoned read keeps its row for 30 minutes. Each status query scanned that table twice with NumPy, 9 ms each time, and
so did each batch, for the snapshot that queries get while a thread orders. The kernels now count open writes by writer and unreported ones
by host. Checkpoints do not store the counts, so their format is unchanged: a restore, or a resize of the writers' table, computes them again.
A faster scan would still have followed the backlog. A second table for reads would have needed two lookups wherever a host or writer ends.

**The heal rule** took over 70% of the recorded log's replay. It sampled acknowledged writes, but opened an obligation for every unknown one,
far more than an observer can read.

**The clock.** A thread in the judge would share its interpreter lock with kernels and garbage collections, and the journal's process
is busiest at the same times. A forked process costs two ports. It also lets hosts go on journaling while all judges are paused, which made
`test_deadline_of_a_write_is_enforced_while_no_judge_has_its_shard[judge_outage]` pass. A test that kills only judges no longer causes a failover:
`test_separate_clocks.py` and the ordering simulation do, and `HistoryCluster` keeps each clock in its judge's process for that purpose.

## Wrong guesses

- A hot block with 28,000 unknown versions looked quadratic in the judge. The judge took under 2 s for the whole log.
- Passing the heap to the manifest's encoder as a memoryview, to save two copies, gained nothing measurable, and was reverted.

## Still open

- **The goal of a lag p99 under 0.5 s is not met with checkpoints: it is 0.9 to 1.1 s.** A checkpoint copies, checks and compresses every open
  operation on the event loop, which took 0.3, 1.0 and 1.7 s as the storm went on. About two thirds of that, the encoding and compression, could run on
  a thread once `Judge.write_checkpoint` is split into a capture and a write.
- One observation of thousands of blocks is one step of the heal rule: up to 1.6 s in the recorded log.
- Each release still passes over the events that end abandoned reads, which wait for 30 s: about 1 ms per batch at 150,000 events.
  `list_unreported_writes` scans the table while a host is silent, in 6 ms instead of 22.
- No live run has been measured since these changes.
