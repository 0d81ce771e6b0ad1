# The heal rule decides alone

## The problem

[The rule](heal-rule.md) ran beside the recheck queues and decided nothing. Every sampled write was read twice, and the
queues' five confirmation rules still let an unread deadline pass.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a violation reaches the ledger | It stays in the rule's state with a sequence number, and the coordinator polls. Reporting is idempotent | A judge event: it needs a durable cursor, and an identity that survives the replay of late outcomes. The price is a limit of 65,536 per shard. A drop before a poll makes the run `pending` |
| Bytes | The scanner returns invalid bytes of due blocks, and the observation has them | Reading them at the report: a late heal has erased them by then. That remains the fallback beyond 4 MiB per shard |
| Late heals of the final audit's findings | It journals them, and the rule watches them like its own | A second watcher in the coordinator. Without it, `verify` reports no `late_heal` |
| The final audit's deadlines | `health.compute_deadline` from the query that first showed a copy, in memory | Saving that history: 455 lines, to spare a failed run one window after a restart |
| A slow checker | It shrinks the sample, to 32 writes per pass at least | Skipping passes, as before: that skipped reads at deadlines, and counted chosen writes as unobserved |
| What counts as slow | The judge's lag, the rule's CPU share, and a scanner's partial or late reply | A scanner's timeout: a paused scanner would shrink the sample of all servers |
| An old stamp while a peer moves | It keeps its deadline, if its server is in every answer and the reads are under half a window apart | A new window, which lost a finding that the queues had. Zeros and torn bytes do get one |
| A new server in an extent that lacks a copy | A new window: the extent may have been complete between two queries | Keeping the deadline if a fault caused the shortage, as before. That was a guess |
| The scrub | It stays, and gives its differences to the observers | Only the sample of 2,048 blocks, which misses a single block that heals late |
| Unknown and refused writes | A token bucket chooses them | All of them: a storm of timeouts opened 109,000 obligations on one shard |
| A replacement of a faulty server's copy | The deadline of that fault. Zeros wait for all faults until the first query that showed their location, because a holder can come and go between two queries | Only a window from the move, which gave 319 false findings in `test_coordinator_crash_during_a_rebuild_causes_no_finding` |
| An `unreachable` machine | It extends the earliest deadline only of obligations that it precedes | Treating it like a kill: a restart of a peer's node made heals met that were 14.5 s late. That run is now `inconclusive`, not `fail`. Ignoring it: every real outage would be `inconclusive` |
| Writes without a fence | The final audit decides them after `late_write_window`, and its finding closes the obligation | A second implementation of that deadline in the rule |

## What went wrong

- **Congestion on a slow store without cached reads.** Calls queued for 2 s, and the rule dropped each slow reply because a later pass had been
  journaled. 3,251 of 3,267 sampled writes were unobserved, and the final audit made no progress. Out-of-order matches now count, a block in flight is not
  requested again, and the sample follows the scanner. A correct store of that kind with a window of 2 s went from 32% unobserved to 1.3%, in single runs at
  a load average of 75 to 120. That is still over the limit. The rest comes from the first seconds, before any reply is slow.
- Independent tests found six ways to `met` beside a breach: an old stamp under a later write, an overdue read before a move, a skipped fault, an
  uncertain begin of a fault, a missed write that a slow scanner skipped, and the guessed server of a missing copy. The shrinking sample also dropped
  the writes that a faulty server missed.
- The observer learned of a fault's end only behind the ordering stage, so a silent client host made the heal unobserved. It now reads the raw log.
- Deleting the placement's checkpoints also deleted the fact that a table had changed, which scripted files need. `audit/table_digest.py` keeps it.
- Four default runs on eight busy cores, stalled for most of the time, were all `inconclusive`. Most of their `stalled` blocks were stored ones that an unread copy
  had reopened, or heals that had needed no stall. Replayed without those, three of the logs had 674 to 964 instead of 2,910 to 10,045, which is still over the limit.
- A shortage stayed open under a new version of the same servers. A copy that moved twice, 1 s apart, was then a false `late_heal` in the simulation.
- An observer whose cancellation met an error restarted for ever, which hung in-process tests at their teardown.

## Not done

The part of a wiped server that the scrub has not reached by its deadline is only sampled. That counts as `recheck_limit` as soon as the comparison outlasts the
deadline, and the verdict's `reasons` state it. Change tokens cannot decide it: a token covers a whole file, which the load keeps writing, and comparing a ctime with
a deadline would let a wall clock decide. Counting it as unobserved would make every run with a large wiped server `inconclusive`.

## Replaced tests

The in-process tests of the queues moved a manual clock, which the rule's reference time does not follow. Their cases are now
cases of the pure rule, or tests with real observers whose window never ends or whose damage lasts until it is reported.

| Deleted or cut | Its cases are in |
|---|---|
| `audit/recheck/test_recheck_queue.py`, `test_lost_queue.py`, `test_requeued_missed_writes.py`, `test_overdue_comparison.py` | `audit/observer/test_observed_writes.py`, `test_rule_findings.py` |
| `audit/recheck/test_heal_deadlines.py`, `test_unknown_extents.py`, `independent/recorded/test_recorded_zeros.py`, `independent/heal/test_delayed_audit_queries.py`, the in-process tests of `test_postponed_heal_deadlines.py` and `test_waivers_with_partial_evidence.py` | `judge/heal/test_block_obligations.py`, `audit/observer/test_rule_findings.py` |
| `audit/recheck/test_silent_host.py`, `test_unread_deadlines.py`, `test_deadlines_during_outages.py` | The simulated runs of `independent/heal/` |
| `audit/scheduler/test_heal_deadlines.py`, apart from its test of the final audit, and `test_missing_copies.py` | `judge/heal/test_violations.py`, `audit/observer/test_rule_findings.py` |
| `audit/test_placement_history.py`, `audit/scheduler/test_placement_restarts.py`, `test_first_writes.py`, three tests of `test_moving_extents.py` | `audit/test_arrivals.py`, `MISSING_COPY_CASES`, two new tests of `test_moving_extents.py` |
| `audit/test_counted_limits.py` | `test_obligation_beyond_the_limit_is_unobserved` |
| `audit/recheck/test_pending_confirmations.py`, `test_only_generations_prevent_phantom_mismatches` | Nowhere: they tested deleted mechanisms. `test_concurrent_writes_cause_no_finding_without_a_heal_window` has the promise |

`test_work_budget.py` now asserts the size of the sample, and not the number of passes.
`test_table_that_never_changed_gets_no_further_heal_window` queries the placement a window before the audit, as a run does.
The read before a planned write has a simulated test, `audit/observer/test_planned_writes.py`.
`test_single_late_block_is_found_beyond_the_byte_limit` was expected to fail, and is deleted. Its known issue stays in the README.

A late heal was first decided at the matching read, so a fault whose record came later could turn a lost heal into a waivable `late_heal`. The violation now keeps
that read until the fault watermark has passed it. Damage that returns meanwhile is a new violation.

## The default run's one unobserved heal

With 58 heals, one that is unobserved exceeds the limit, and that made 1 of the first 10 default runs `inconclusive`. A stored block was first read, as zeros,
between the earliest and the latest begin of a wipe. The earliest deadline took the wipe for later than the read, so the block had been due long ago.
It cannot be `met`, because the zeros may be older. It is now `superseded`, if it is right by the wipe's deadline and was never proven overdue.

## A first placement query during a fault

Any copy that the first query shows may be replacing one of a faulty server, so it waits for that server's deadline. That removed false findings after a crash of the
coordinator during a rebuild. It also broke `test_absent_server_is_named_and_holds_up_no_other_set[fault]`, whose first query followed its fault. The test now queries
first, as a run does, and keeps its assertions. The loss was real for a restarted coordinator. It now compares its first table with the saved digest of the run's first one,
which also shows a change while it was down. An old stamp waits for no other server, as in the rule. Zeros on a store that has moved data still do.

## Cost and detection

`python -m benchmarks.whole_run rated --duration 20s`, alternately on 32 idle cores: 13,242, 14,209 and 14,193 block writes per checker CPU-second at 2d096e4, and
13,925, 12,886 and 15,507 at 8c709171. So the cost of running both paths is gone.

An independent tester (a model) ran a defective store under random faults of the checker, on a busy machine. Its first 19 runs reported 631 of 666 proven violations.
After the fixes that those led to, 10 further runs reported 373 of 380. No finding was false.

In the simulation, with 400 servers under generated faults for 20 s (`LargeCase`, one seed, about 740 faults), a store that failed a tenth of its calls on healthy
replica sets was `inconclusive` by `max_error_fraction`. A correct store with one server stalled for 80% of the time passed, with no heal unobserved. The tests use 48 servers.

128 new generated cases from seed 100000, at 3b9c4428, had no false finding and no breach that passed. Four violated a property. They were run again at 9e42ccd9:

| Seed | Result |
|---|---|
| 100019 | **A breach was `met`.** A media error outlasted its deadline, and the copy moved while those reads waited for the fault watermark. They were then judged with the time of the new location, so a fault of an unrelated server excused them. A fault of the destination did the same. Both could hide a proven violation, and a read now keeps its own location's time and servers. The seed still lacks that finding: without versions it needs 32 reads, and the copy moved after 20 |
| 100086 | The property is too strict. A missing copy has one finding per extent, and the property requires one for each of its blocks |
| 100088 | A correct store is `inconclusive`. A pause lies within a power loss of the same server, and both heals are `superseded`. It is not fixed |
| 100078 | No violation any more |

The comparison with the truth missed that `met`, because the shortage during the move gave the obligation another start than the write's.
`test_generator_pauses_until_the_deadline_of_a_missing_copy_is_enforced` once had a `met` beside a missing copy. 39 seeds did not reproduce it, and its cause is unknown.
