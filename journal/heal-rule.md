# One rule for heals

## The problem

A heal that nobody saw counted as a success. Under random faults of the checker, 111 of 401 proven late heals were not
reported. The evidence for a deadline was a live read that needed a scanner, a judge, the coordinator, the placement query and
the reference clock at once, and each subset that can be down had got its own reader: five confirmation rules in all.

`judge/heal/` and `audit/observer/` are the replacement, about 2,500 lines. They import nothing from `audit/recheck/` or
`audit/scheduler/`. At first they ran beside the old path. [The switch](heal-switch.md) came later.
[The design](../docs/internals/heal-rule.md) is in the docs.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the rule reads the log | Behind the ordering stage, with the judge's block state at the message's position | In log order: it needs its own model of legal contents. Both: the interleaving depends on the chunks |
| Where the observer reads it | The raw log | Behind the stage: a silent host blinds it for 10 s |
| Matching writes | One summary per range of the log, applied to arrays | A record per write: about 15% more log, by estimate |
| Other blocks | One Python object each | Arrays with masks, which made the old queue unreadable. The price is about 0.1 ms per read, so reads are capped and sampled |
| Waiting for the fault watermark | Each obligation keeps its evidence | One queue of records: one silent machine would hold up every result |
| Uncertain times | An earliest deadline for `met`, a latest for `violated` | One deadline must either excuse or invent |
| A failover of the clock | The observer's own clock measures it | Counting it as no time for `violated` and as the whole jump for `met` is the fallback. Alone, it leaves every open obligation unobserved |
| Any change of a location | A new window for all copies | Keeping an old stamp's deadline while peers move, as the old path does: a return of that copy can hide behind a peer's move |
| Durable queue | The rule's open obligations, and one log position per shard | A position per server: the obligations already say which servers are behind |

## What went wrong

- Samples of stored blocks opened an obligation whenever a peer was down. The default run had 17,192 `met` for 6,831 writes, no
  healed fault, and a judge lag of 4.8 s. A fault now answers only for its own server's copy.
- **A false violation on clusters.** The stage defers a write's begin until an end on its block, so the judge did not know a
  running write whose stamp a read had found. It showed in 1 of 8 runs, and never in the simulation, which has one clock.
  A message now waits for the deferred begins of writes: see bugs/message-between-two-writes.md.
- **The rule starved the judge,** which independent testers (models) found. Every fault update decided every waiting read again.
  Then, on an overloaded machine, a lagging judge made all hosts look silent, so the observer read every planned write. Caps
  on single sources were not enough: `WorkBudget` now sheds whole passes.
- The same testers found three wrong results by reading: a refused write superseded an obligation, a second wipe of one block was
  dropped as a duplicate, and a fault expired while a read waited for its watermark.
- **The observer overloaded a slow store without cached reads,** and a correct run ended `pending` in 2 of 4 tries. It read each
  block by itself, and retried every incomplete read four times per window, for 35 s. It now reads ranges, splits them only after a
  media error, and backs off exponentially on an overdue block without a suspect. The run's checker CPU fell from 42-58 s to
  32-37 s on a busy machine; without the observer it is 15-20 s. Up to three quarters of the sampled writes are still `not_read`, because the
  sample is too large for direct reads. It must follow the scanners' speed before the switch.
- The closing probes have no measured times, so their positions can be seconds too early. The period ends before them.
- Reading the log again from 321 records back stuck at the end of a journal segment.

## Numbers

All were measured on 32 cores at a load average of 30 to 380, against a store with an independent record.

| Case | Proven late heals | Old path | New rule |
|---|---|---|---|
| Heals 1.7 s late, no fault of the checker | 16 | 1 | 16 |
| The coordinator's link is down for 5 s | 3 | 3 | 3 |
| The coordinator is paused from before the fault's end until after the heal | 3 | 0 | 3 |
| A history node is paused across the deadline | 3 | 1 | 3 |
| 10 cluster runs with random faults of the checker, all stored defects | 241 | 234 | 233 |

Those rows precede `WorkBudget`. In the 10 runs no undamaged block was violated. Of the eight misses, five were during a pause
of a scanner and two followed the kill of a server's node, which is a new fault. One was a torn write while its client host lost its disk.
Six runs of a correct store had no violation. Two of them had a window of 60 s, and left at most 0.07% of the writes and no heal
unobserved. With a window of 7.5 s and faults of client hosts, 1 or 2 of 6 heals were unobserved.

After a judge's restart, the load had erased 6 of 100 lost heals. With holds from the rule's state it erased 0, 0 and 1, the
last at the first second that the check counts.

`quick.toml`, with and without the rule at the same time, at a load average of about 250:

| | With | Without |
|---|---|---|
| The checker's CPU seconds | 33.4, 40.6, 33.3 | 28.6, 32.2, 28.8 |
| Seconds to the verdict | 12.2, 17.0, 7.7 | 11.4, 14.9, 6.8 |
| Judge lag, p99, in seconds | 1.6, 1.2, 2.0 | 0.7, 0.4, 0.7 |
| History, in MB | 1.5, 1.5, 1.5 | 1.0, 1.1, 1.0 |

The last run with the rule was `inconclusive`, for 21 s of stalls. Its twin had 18 s.

`python -m benchmarks.whole_run rated --duration 20s` ran alternately on an idle machine with 32 cores. Block writes per checker
CPU-second fell from 11,704, 13,185 and 13,062 at 2d096e4 to 9,345, 10,184 and 11,434 at 465a66d: by 22% in the median. The rate and the
time to the verdict are unchanged. That buys the accounts, and every sampled write is read twice until the old path is deleted.

`python -m benchmarks.heal_rule` models one shard of 400 servers at 20,000 writes per second with 40 servers down. Before the
caps it took 183 ms of CPU per second, with 27,250 open obligations, 3.7 MB of state and 84 kB/s of log. That is near the budget
of 15%, and no real run of that size was made.

In 272 generated cases of the simulation, over three versions of the rule, no correct store was violated and no `met` coincided
with a breach. The last 72 missed no breach, and left nothing unobserved without a fault of the checker or a move.

The first row of differences is from the two cases in which only the rule saw the defect. The second follows from the rule's scope, and
was not checked case by case.

| The rule | Cause |
|---|---|
| Violated, no finding | The adapter had no cached reads, and the wrong copy was repaired or overwritten before the old path read it. The truth confirmed both |
| Finding, no violation | Damage outside the period, in scripted files, in replies, or at rest outside the samples. Copies that moved, or that an unfenced write excused until the end |

## What remains for the switch

Build:

1. **Findings.** Emit `HealState.violations` as judge events, and report them through `Reporter.report_replicas`, which also
   recognizes right bytes that only a stale read made illegal. Count a missing
   copy once per extent. The observation has content IDs but no bytes, so read those as evidence afterwards.
2. **`late_heal` and `heal_times`.** Keep a violated block open for one more window, and time a heal at its read. A repair by the
   read-back or by a later fault is no heal. That closes the known issue of heals that are timed at their report.
3. **Early release.** Feed `mark_verified` and `suspect_servers` from `FaultHeal`, with the scripted files' backlog. The generator
   must pause until a missing copy's deadline is enforced, and repeat faults without a met heal.
4. **Holds** of missed writes during a fault and of pinned samples, and the read of a block just before its planned write.
5. **The verdict.** Add the three accounts to `_LIMITED_ACCOUNTS`, require a met heal per server action, and drop the limit on stalled time.
6. **Late outcomes.** Replay the judge, so that the reads during a dropped host's writes are decided. They are unobserved now.
7. **Unfenced writes.** After the load, use `late_write_window` as their fence. The old path also rejects impossible mixes by their bytes.
8. **Scripted files and the probe file,** with measured times for their writes.
9. **Change tokens,** so that a wipe is met by more than 2,048 blocks.

Known gaps of the accounts:

- With windows of seconds, most correct runs with faults of the checker exceed 1% unobserved. One unobserved block makes its fault
  unobserved, and a paused scanner or client host causes hundreds. The budget adds to that on an overloaded machine.
- **A false violation** in 1 of 12 runs of `test_correct_store_passes[BriefMoves]`, whose unversioned copy is away during 70% of the
  reads. The rule asks for eight such reads, and the old path for 32.
- Faults during the prefill have no obligation.
- The results of all faults stay in the checkpoint, about 60 bytes each.
- A fault whose end the coordinator logs after its deadline gets no sample, so it is unobserved even if all missed writes were met.
- The earliest end of an `unreachable` or `crash` fault is its begin, so an outage longer than the window is always unobserved.
  A partition of the coordinator once opened such a fault on every server, which hid two late heals.
- While a history node is cut off, no other judge may take its shard's reads: 1,852 writes were unobserved in 13 s.
- A killed client's unknown write has no fence before the drain. Until then only an old stamp on its block can be violated.
- A server that stays down long enough can fill the table of obligations, and then other servers' blocks count as `limit`.

Then delete `audit/recheck/`, `audit/scheduler/{late_heals,redundancy}.py`, `audit/placement_{history,checkpoints}.py`, the
deadlines of `model/health.py`, and the confirmation in `audit/scheduler/comparator.py`. The final audit must then journal its
differences as observations, which needs a period that lasts until the verdict.
