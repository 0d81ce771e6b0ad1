# The reference store under overload, and its cost at scale

All figures are from 4 cores of a 32-core virtual machine whose other cores, cache and disk were busy.
The old version is commit f58adba.

## Overload

**Problem.** On an overloaded machine, `nightly` once abandoned 89% of its reads, and almost no write
was acknowledged in time after the first 30 s. On an idle machine it abandoned none of 150,302. Bug-free
runs had also failed there because the store missed a short heal window.

**Cause.** Clients keep their schedule, and each may have 4,096 calls open. A gateway served them first
in, first out, and dropped nothing while it had a primary. Once the queue was longer than
`operation_timeout`, the store worked at full speed on requests that had all timed out.

**Experiment.** 6 servers, 16 clients on 4 hosts, 1,500 block writes/s for 36 s, a heal window of 8 s,
and a server killed from second 8 to 12. The overload lasts from second 4 to 24. Each cell is one run,
and the slow disk has two.

| Overload | | Old | With shedding |
|---|---|---|---|
| Each log commit takes 10 ms + 1 s per MB | Verdict | `fail` twice: 263 and 202 stale blocks | `pass` twice |
| | Block reads/s in time, from second 7 | 0 | 0 to 800, about 300 |
| | Heal ends, after the server's restart | 13 and 14 s | 6 and 5 s |
| | Timeouts end, after the overload | 9 and 5 s | 1 s |
| 40 times the rate | Block reads/s in time | 0 after 3 s | 1,300 to 7,000 |
| | Block writes/s, late ones included | about 9,000 | about 5,000 |
| | Timeouts end, after the overload | not within 12 s | 3 s |
| 16 busy processes, which leave a fifth of the CPU time | Block reads/s in time | 0 | 0 |
| | Reads not judged | 43%, `pass` | 55%, `inconclusive` |
| | Timeouts and heal end, after the overload | 2 s | 2 s |

So the backlog did outlast its cause. A heal does not starve behind the queue, because every round
carries up to 1 MiB of copies. It was late because the rounds were full of writes that had timed out:
they added to what the replica missed, and then took half of each round.

**Change.** A load client gives each operation a deadline. When a batch returns, the gateway fails the
queued operations whose deadline is nearer than 1.25 times the group's mean latency. Batches shrink until
they return in time, so the primary needs no rule of its own.

A mild overload decides between the rules: the 600 block writes/s of the small test scenario on half a
core, with a full disk and a paused server. Each rule ran once on each of four cores.

| Drop an operation | Block reads judged, of about 4,000 |
|---|---|
| Never | 1,640 to 2,430 |
| Once its deadline has passed | 1,880 to 2,820 |
| Earlier, in proportion to the queued bytes | 1,910 to 2,430 |
| 1.25 latencies before its deadline (kept) | 2,750 to 2,890 |

A first comparison, with each rule on its own core, showed the opposite order. It did not repeat when
the cores were rotated.

**Cost.** A dropped write is unknown, where it used to be acknowledged late, and it needs a fence. A call
that fails early also no longer holds a client back, so an overloaded run issues more requests. That
takes CPU time from the store at 40 times the rate, and turned the last run above into `inconclusive`.

**A mistake in the first version.** The one batch that spanned an outage counted as a latency sample, so a
healthy store shed its backlog afterwards: up to 38% of a run's reads after one partition of 2 s, against
none before. The independent check found it. A sample is now the smaller of two successive latencies.
The tables above were not measured again.

**Limit.** With a fifth of the CPU time, each of 60 processes waits too long for its turn, and the journal
wait alone is 3 s. Nothing that the store drops helps then. A restarted server also rejoined only after
that overload, in both versions, so a short heal window can still be missed on such a machine.

## A resumed run that was `inconclusive`

`test_killed_run_leaves_nothing_and_resumes_on_its_images` fails in the same way on a quarter and on an
eighth of one core: 89% and 98% of the reads fail or time out. The median journal wait was 2.4 s on the
quarter. The kill and the resumption have no part in it, and the verdict is right for such a load. With
half a core, a like load had 25 to 31% unjudged reads, below the limit of 50%.

## CPU time at a light load

400 servers had kept 27 cores busy at 2,000 block writes/s. These are the proportions of
`benchmarks.scale` at 20 servers: 250 clients, 10 hosts, 100 block writes/s and as many reads. Figures are
thousandths of a core, from each thread's run time, before any of the later changes to the checker.

| Processes | No load | Load | Cause under load |
|---|---|---|---|
| Servers | 28 | 580 to 720 | 17 wake-ups of event loops per write and read, and 3 of commit threads |
| Gateways | 3 | 105 to 125 | 2 wake-ups per operation |
| Journals | 82 | 535 to 690 | 1.5 appends per operation |
| Scanners | 6 | 660 | About 400 for audit rounds, and 260 for spot checks |
| Relays | 47 | 360 to 430 | About 160 of it for spot checks |
| Clients | 31 | 250 to 295 | |
| Judges | 18 | 220 to 265 | |
| Coordinator, metadata, agent | 56 | 60 to 65 | Timers |
| All | 275 | 2,780 to 2,800 | |

Wrong guess: that timers and heartbeats were the cost. They are a tenth. The rest is about 0.3 ms for each
wake-up of a process that has been idle, in servers and gateways alike, with a flat profile. Only
batching removes wake-ups, and at this rate a server has nothing to batch.

| Change | Result |
|---|---|
| The metrics server no longer polls twice a second | Kept: 16 of 275 without load, which is all that scanners, gateways and bulk processes used |
| Sync the data files after 1 s without a commit, not 0.25 s | Not kept: servers 621 to 657, against 655 to 688 |
| Confirm a read with one follower, not two | Not built: 2 of 17 wake-ups, or 3% of the run |

## Connections

Gateways × servers is 80,000 at the full shape. A prototype put the servers in rows of five. A gateway
connects to one server per row, which forwards to the primary. Three runs each, without audit rounds and
spot checks:

| Design | Connections to 20 servers | Servers' CPU time | Connections at 400 servers, computed |
|---|---|---|---|
| Direct (kept) | 282 to 284 | 655 to 688 | 80,000 + 1,600 |
| One hop, through a row | 174 to 175 | 762 to 831 | 11,600 + 1,600, with rows of 20 |

The hop adds 20% to the servers' CPU time for the whole run, and its connections still grow with the power
1.5. A fixed number of entry servers would be linear, but would limit the throughput. Any forwarding also
makes a killed or paused server fail the writes of groups that it has no part in, which aimed reads and
steering do not expect. A direct connection costs one handshake before the load, and no server has more
than one per client host. So this count stays a product.

## Start-up of `run` and `verify`

A `verify` of a tiny run took 3.4 s here: 2.1 s for imports and kernels, 0.7 s until the restarted journals
had leaders, 0.3 s for forks and the audit, and 0.2 s for the reports. Shutdown took 0.02 s.

| CPU seconds until the kernels are loaded | Median of 5 |
|---|---|
| Before | 2.09 |
| The etcd client is imported only for a cluster | 1.97 |
| No garbage collection during the imports | 1.69 |

The profile also showed that the coordinator starts before the judges listen. Each refused connection moved
a shard to the next judge for good, so one judge often followed all three shards. The coordinator now waits
for them. On 4 cores that did not change the peak rate beyond the noise.

## 400 servers on one machine, again

The median journal wait was 441 ms, where the first release had once measured 16 ms. That release, run again
minutes later on the same machine, gave 741 ms (p99 1,923 against 921). Both keep 27 to 28 cores busy, so the
wait follows the host's speed on the day.
