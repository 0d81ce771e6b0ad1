# Where the time goes

**Question for separate machines.** On 32 cores, 400 servers and 5,000 clients reach half of the rate, with every core busy, so no
phase's time there says anything about the product. The heal rule, standbys and terms had never run at that shape with real round trips.
At 20,000 writes/s: which phases are long, do the machines compute or wait, and does a correct store pass?

**Method.** `benchmarks.full_shape` and `benchmarks.time_profile`, on 39 virtual machines with 284 cores: a coordinator and 6 history nodes with 4
each, and 14 client and 18 server machines with 8. The round trip was 3 to 6 ms, through tunnels that use the machines' cores, and processors
differ by up to a factor of 2. The numbers of servers and clients and the rate are the brief's. The duration and the stored bytes are not:
the largest machine has 32 GiB of disk. Samples are 2 s apart. Each table is one run.

## Before any change: commit 6fb56ce2

180 s of load, 48 GiB of prefilled replicas, 40 parallel fault sequences, a heal window of 33.5 s. The verdict was **`inconclusive`**, with no finding.
Shares are of the cores of the machines that had work, up to the 90% mark.

| Phase | Seconds | Limit | Half / 90% / last finished, s | Computing | Network interrupts | Disk | Taken by the host | Waiting | For what, and why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Start | 6 | 2 | 6 / 6 / 6 | 57% | 2% | 0% | 9% | 31% | Forks and TLS handshakes. No tail |
| Prefill | 34 | 3 | 26 / 29 / 34 | 36% | 2% | 1% | 11% | 49% | Clients wait for the store's servers, which use 31 to 60 cores |
| Load | 180 | 180 | 140 / 169 / 173 | 26% | 2% | 1% | 9% | 63% | **For the judges: paused for 129 s.** 664,000 of 3.6 million writes |
| Drain | 2 | 1 | 2 / 2 / 2 | 25% | 1% | 1% | 14% | 58% | |
| Heal window | 93 | 33.5 | 92 / 93 / 93 | 6% | 0% | 0% | 3% | 90% | 59 s for the judges to close the writers, and only then the window |
| Final audit | 68 | 4 | 59 / 64 / 66 | 13% | 1% | 1% | 6% | 80% | Five steps in sequence, two of which read everything. The last was a history node that lost 39% to its host |
| Total | 383 | 224 | | | | | | | |

The limits: one import of the program; 48 GiB written, and 56 GiB read once, at 1 GB/s on each of 18 disks; the load and the window as configured.
A write took 235 ms at the median and 4.2 s at p99, against two round trips and a sync, about 8 ms. The judge lag p99 was 67 s.

A control run with 2 parallel sequences, 50 s of load and no prefill passed, at a median of 17,731 writes/s (120 ms; p99 7.4 s).

| Cores in its load | Clients | Scanners | Relays | Judges | Scripted files | Journals | Others | The checker | etcd | The store |
|---|---|---|---|---|---|---|---|---|---|---|
| | 18.7 | 4.1 | 3.6 | 3.0 | 2.0 | 1.6 | 1.4 | 34.4 | 2.2 | 71.3 |

**Conclusion.** No phase has a long tail. The machines mostly wait, and for six processes: with 600 faults a minute, the heal rule took 45% of a
judge's samples and its observer 15%. After the load they wait for steps that run one after another.

## After the judges' first fixes

**Question for separate machines.** With the cascade of [timeout-storm.md](timeout-storm.md) fixed, do the judges keep up with 40 sequences, and does
the run survive the loss of the coordinator's machine, a history node and a client machine? The store's servers waited for 80 cores, so they get 32 more.

Commit 53706aaf, 316 cores, one run: no. The load was paused for 45 of its first 82 s, and 120 of the first 138 heals were unobserved.

| Cause | Evidence | Change |
|---|---|---|
| The observers wrote more than the slowest judge could apply | The lag stayed at 10 to 20 s for a minute without any load. That judge's host took 37% of its time | A smaller sample, which shrinks with the lag |
| The generator went on during the pause | Each new fault added observations, and met no write | No sequence starts during a pause |
| The store's gateways overloaded etcd | Each asked for a group's members four times a second while one member was down. Gateways took 47 cores in place of 18, and etcd 5. Its outage was a fault of all 400 servers | They ask only if two members fail, and less often |
| Every fault update decided all waiting blocks again | After the loss of a client machine and a history node, that took 36% of the judges' samples. The lag reached 78 s and still rose when the run was ended | A waiting block costs one comparison |

The coordinator's takeover worked.

## With those changes

**Question for separate machines.** The same, with the 12 history nodes of `full-scale` and the incremental audit. If it passes, the
30-minute run and the run with bugs follow on the same machines.

Commit 50107c87, 324 cores, 300 s of load, one run. The load held 17,000 to 19,000 writes/s with a lag under 0.7 s. After 130 s, a client machine and the
history node with the reference clock and a member of etcd were destroyed. That paused the load for 35 s. The verdict was `inconclusive`, with 699 of 859 heals
unobserved, and came 427 s after the load. A replay of four shards with a trace of each unobserved result gave the causes.

| Cause | Evidence | Change |
|---|---|---|
| The sample of stored blocks began at the deadline, and a scanner took 0.5 to 7 s | 99% of the unobserved blocks. None had a wrong copy | With hundreds of servers it begins earlier. A wrong copy is then still read at the deadline |
| The clock's failover skipped 445 s, which expired all writes that waited for their read | About 3,000 per shard, in one fault update | Their age counts from the new epoch |
| One unread write counted against every later heal | 628 heals in one shard | Only against faults in its heal window |
| The lost history node was always the least busy audit worker | Every 10 s, up to 34 comparisons waited 5 s for it. The audit took 227 s in place of 21 | It gets work again only after a ping |

The first guess for the heals was that the repeated reads starved the first ones. The trace showed one unobserved write in place of thousands.

## With those changes too

**Question for separate machines.** Are 97% of the injections reported, and does the 30-minute run pass?

**With bugs.** Commit e3507975, without the last changes; 120 s of load, one run. It reported 1,819 of 2,043 injections (89%), and none of its 2,275 findings
was false: `lost_heal` 900 of 1,079, `stale_replica` 831 of 848 and `torn_write` 88 of 116. The misses were not traced. It was scored and ended after 200 s of
its last comparison, which [change tokens had made slow](incremental-audit.md#what-failed).

**The first 30-minute run** (b7823ef3) was ended after 9 minutes. The coordinator's machine was destroyed, a standby took over, and the load never
resumed. The standby's machine had a member of etcd, and lost 43% of its time to the host. Its listener had 2,563 waiting connections. It accepted one per
step of its event loop, about 65 a second, and each peer had given up 35 s before, so 30% of its samples were handshakes that failed. In the second run the
same takeover had worked, on a faster machine. A listener now closes such connections unread, and accepts 16 live ones per step. A longer timeout for the
peers would only have moved the limit.

A history node's disk grew by 339 MiB in 3.5 million writes: 1,200 bytes per write on all twelve, where `validate` expected 275. It now counts the observations.

**Question for separate machines.** Does the 30-minute run pass with that fix? The store's servers were stalled for 82% of the load, so they get 64 more cores.

**The second 30-minute run** (d9db0db3, 388 cores) was ended after 10 minutes. It kept its rate through the loss of all three machines, with 2 of 578 heals
unobserved. But two partitions between a server and the metadata service never ended, which would have left the run `pending`. Their orders had also
gone to the first coordinator's machine, which stands for a metadata node that no machine lists. The reference store's own processes enforce such a
fault, so that agent no longer gets it.

**Question for separate machines.** The same, with that fix.

## The 30-minute run: commit dfe3fbac

388 cores on 55 machines, 24 GiB of prefilled replicas, the incremental audit, and a heal window of 93.5 s. The coordinator's machine was destroyed after 3 minutes, a
history node without etcd after 7, and a machine with 14 client hosts after 10. Nobody intervened. **It did not pass.** It had no finding, but 53 of 2,733 heals
(1.9%) were unobserved, and the run was ended at 8% of its final audit, which predicted 37 more minutes.

| Phase | Seconds | Limit | Half / 90% / last finished, s | Computing | Network interrupts | Disk | Taken by the host | Waiting | For what, and why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Start | 7 | 2 | 6 / 6 / 6 | 46% | 2% | 1% | 10% | 42% | No tail |
| Prefill | 23 | 1 | 13 / 17 / 23 | 35% | 2% | 1% | 12% | 50% | For the store's servers. The history nodes end last |
| Load | 1,800 | 1,800 | 1,722 / 1,745 / 1,763 | 38% | 3% | 3% | 18% | 38% | For the next request. Paused for 0.6 s; 30.1 of 36 million writes |
| Drain | 22 | 1 | 19 / 22 / 22 | 11% | 1% | 1% | 6% | 81% | Not traced |
| Heal window | 103 | 93.5 | 48 / 83 / 101 | 7% | 1% | 1% | 4% | 88% | For the window. One history node had six times its peers' work |
| Final audit | Over 178 | 1 | Unfinished | 8% | 1% | 2% | 8% | 81% | **For the coordinator,** which used a whole core on a host that took 27% |

The audit's limit is 5% of about 350 GB, by arithmetic, at 1 GB/s on each of 28 disks. A write took 89 ms at the median and 4.8 s at p99, and the judge lag p99 was 1.0 s.

| In the load | Clients | Scanners | Relays | Judges | Journals | Coordinator | Others | The checker | etcd | The store |
|---|---|---|---|---|---|---|---|---|---|---|
| Cores | 13.9 | 4.9 | 4.6 | 4.4 | 3.1 | 0.7 | 2.4 | 34.0 | 2.1 | 81.3 |
| Largest process in the first and last third, MiB | 130, 130 | 145, 153 | 139, 140 | 586, 903 | 281, 323 | 296, 417 | | | 385, 683 | |

Memory is not flat. The judges' index follows the written blocks, and the growth of the coordinator and etcd was not traced.

**What stands in the way.**

- The incremental audit tracks 102,400 cells of about 3 MB, in one Python process. Its profile is flat: 27% are the sweeps' steps, half of that loading cells, and 20% are
  calls to the judges. The scanners were 89% idle. The steps must move to the audit workers, or cover more cells each. The audit was forced here: `auto` would have scanned in full.
- One unobserved block in any shard makes its heal unobserved. 0.05% of the sampled writes made 1.9% of the heals so. Those 53 were not traced.
- Each reply wakes a client with cold caches; see [checker-cost.md](checker-cost.md).
