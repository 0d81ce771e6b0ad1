# Ordering by measured times, against an order without clocks

## The problem

Version 0.1 ordered operations by their journal positions. Two operations that were closer together
than a commit counted as concurrent: 3 ms on one machine, and 89 ms on 247 machines. A store whose reads
were stale for 2 ms after each acknowledgement passed, with 0 of 269 stale reads reported.

## The two designs

**Measured times.** Hosts time their calls, bound those times on a reference clock, and a stage sorts them.

**Clock-free.** Positions stay the order. A race probe adds a happens-before edge between its steps.

The clock-free prototype is `judge_intervals` in `benchmarks/clock_free.py`, added by the commit "Measure
the ordering stage, and compare it with a clock-free prototype". Both designs got the same generated
calls: 200 hosts, 20,000 writes/s and as many reads for 30 s, Zipf 0.99, 5% of the calls in probes, and a
round trip of 2 ms. After 2% of the writes, the store served the old content for a window. The encoder,
the stage and the judge were the real ones. The store and the commit latency were models, so the
prototype never ran against a real journal.

Stale reads **outside probes** that each order proves, in percent of those that the true times prove:

| Window | True count | Positions, 89 ms | With edges, 89 ms | With edges, 8 ms | With edges and intents ahead | Measured times |
|---|---|---|---|---|---|---|
| 0.2 ms | 40 | 0 | 0 | 0 | 0 | 0 |
| 1 ms | 177 | 0 | 0 | 0 | 0 | 0 |
| 5 ms | 493 | 0 | 0.2 | 1.2 | 0 | 52 |
| 20 ms | 946 | 0 | 0.1 | 37 | 0 | 76 |
| 100 ms | 1,685 | 6.2 | 6.4 | 65 | 0 | 86 |

Stale reads **in probes**:

| Window | True count | Positions, 89 ms | With edges, 89 ms | With edges, 8 ms | With edges and intents ahead | Measured times |
|---|---|---|---|---|---|---|
| 0.2 and 1 ms: probes on one host | 318 | 0 | 99 | 100 | 92 | 100 |
| 5 ms and more: also on two hosts | 618 | 0 | 99 | 100 | 91 | 52 |

No order had a finding without the bug. 89 ms is the measured blind interval, and 8 ms a generous guess
for an idle journal at that round trip.

| | Clock-free | Measured times |
|---|---|---|
| CPU of sorting and judging, per call, in six runs on a busy machine | 0.5 to 1.6 µs | 0.6 to 0.8 µs |
| Journal commits that a call waits for | One before every write and read | None |
| Log records per write with its read | 4, and the edges | 5.1 to 5.2 |
| Code | The sorter that applies the edges, 200 lines, and a record for them | About 2,700 lines in `judge/ordering`, and the hosts' spools |
| New ways to fail | None | A reference clock, dropped hosts, one assumption about clocks |

## The choice

Measured times. The clock-free design is far smaller, and as good on probes. But it sees only the races
that a probe was written for, and it cannot take the journal off the critical path: with intents ahead,
its intervals are seconds wide, and it proved nothing outside probes.

The comparison also found a weakness of measured times. A read on another machine that follows the
acknowledgement by one message is inside the blind interval, however long the bug lasts. That is the 52%
in the second table. A probe's remote read must therefore be repeated after growing gaps.

The first version of the prototype proved only 52% of the probes at 89 ms. It let a read's outcome
overtake the acknowledgement in the journal, which a real implementation of the edges would not.

## Changes to the first design

| First design | Built | Why |
|---|---|---|
| Times are `(epoch, nanoseconds)`. A marker on each shard starts an epoch, and voids older upper bounds | One integer. Each reference reserves a range, and a host confirms the epoch after each exchange | Voided bounds must wait for a later record, so no page of the log could be decoded alone. The price is a second RPC, and up to 50 ms per generation on a cluster |
| The best of four exchanges on each side, 250 ms apart | The best of up to four in a burst, at each shipment | An outcome need not wait a second for later exchanges, and the drift term is 0.05 ms, not 0.2 ms |
| Outcomes are shipped without a later exchange | They wait in the spool until there is a reference | A failover of the journal delays them anyway |
| A host rejoins by a record of its own | Any batch rejoins it | The slow path makes that safe |
| Every read that returns after its timeout takes the slow path | It stays open in the judge for 30 s first | A paused server causes thousands at once |
| A late record voids audit results | It retires the versions that it proves overwritten | The judge had assumed the widest interval, so no finding can be contradicted |

One machine's calls are ordered by deferring each begin event until an end event on its block is not
known to precede it. Sorting everything by upper bounds was rejected on paper: the bounds are clipped
at each exchange, so calls just before an exchange get equal times.

## Failures

- **A frozen reference that still answers.** In seed 28 of the simulation, two generations got the same
  time. A judge that had passed the first seemed to have passed the second, and the audit's check saw a
  write that the judge did not know. A reference now refuses to return a time twice, and is replaced.
- **Two regions of one request in one shard.** The stage found open operations by their ID alone, and took
  the second intent for a resent one. Reads of those blocks became false findings in the workload's
  tests. The simulation had only one region.
- **The order of a hash table.** A dropped host's intents became unknown in the order of the table's rows,
  which depends on checkpoints. Positions then differed by a few nanoseconds between two judges. The
  simulation's comparison of chunked and whole replays found it.
- **A blind interval of 514 s at p99.** On ten machines, the jump between two epochs was counted as time.
  Across epochs, widths now come from the host's clock, and a proof claims no margin.
- **A slow path that stopped the judge.** A host with 20,000 writes/s was paused for 18 s. Its 101,000 late
  outcomes on one shard took 8.4 s on the event loop, so pings failed, every node began to judge every
  shard, and the load was paused. The replay now ends for each block once it is overwritten, and runs on
  a thread: 4.2 s, with the same 13,709 retired versions.

## Checks

`tests/judge/ordering/test_simulation.py` runs the real reference clocks and encoders on virtual time.
It gets false findings if each exchange is narrowed to half its round trip, and also if hosts do not
confirm the epoch. At first, narrowed exchanges caused findings only by luck: with equal delays in both
directions, the true time is near the middle of the bounds. The simulated links are now asymmetric.

`python -m benchmarks.separate_machines` ran once on ten 2-core virtual machines, with 1 ms of added delay
and 1% loss on each. In the bug-free run, three wall clocks were stepped by 30 to 60 minutes, and the
programs of five machines were paused for 4 to 20 s: each history node, a client host and a server.

| Store | Verdict | Injected blocks reported | False findings | Round trip | Blind interval, median |
|---|---|---|---|---|---|
| Bug-free, 200 s | `pass` | | 0 | 4.7 ms | 5.5 ms |
| `stale_replica`, 1 ms | `fail` | 54 of 70 | 0 | 5.7 ms | 5.5 ms |
| `dropped_overwrite`, 1 ms | `fail` | 47 of 58 | 0 | 5.0 ms | 5.5 ms |
