# Findings are data

**Problem.** What a finding said depended on how many there were, and on how long its evidence took.

| Symptom | Cause |
|---|---|
| 1,163 of 3,913 refused writes were reported again as `replica_mismatch`, and a correct waiver failed the run | The audit looked up operations for 5 s per report. Later blocks had no write to show the refusal |
| Stale reads were reported as `lost_write` in correct stored bytes | The same budget. And a write that began *after* the observation counted as proof that the content had been replaced, so a late lookup changed the kind |
| Beyond 10,000 findings, no waiver with a limit could give `pass` | Those were counted by kind and replicas only |
| With one scanner paused, findings had no replicas | Each finding waited 5 s for it, and after 60 s of backlog none was investigated. Reads of the silent server also took all 32 slots |

**Options.**

| Option | Result |
|---|---|
| Larger budgets and limits | Not built: the same bugs at a larger count |
| Classify in arrays, beside the code for detailed findings | Not built: two classifiers that must agree |
| Journal every `Finding` without its bytes | Not built: its faults and operations take kilobytes |
| One classifier, run once per group of blocks with equal evidence; rows of facts in the journal | Chosen |

The judge returns the deciding operations of a whole batch. Looking up only the writes of the found and the expected
stamps was the first idea. It is wrong: staleness counts from the *first* write that replaced the content, and a waiver's
`max_staleness` would have covered too much. So the block's pages are read from the found write on, at most 256 of them.

Every distinct observation is journaled, also a repeat of an unwaived finding. Otherwise a waiver that is applied
afterwards would cover a finding whose dropped second observation was outside its limits. The cost is a lookup per repeat.

A silent scanner is waited for once, and then pinged. A pipeline of investigations that all wait for it was rejected:
with enough batches in flight to hide 5 s, a busy coordinator makes its own timeouts fire.

**What the flood showed.** `python -m benchmarks.finding_flood`, on a shared machine of 32 cores:

- With other programs at a load average of 40, it counted 8,000 findings a second, at a coordinator peak of 124 MiB before the first finding,
  178 at 100,000 and 240 at 500,000. At a load average of 250 the collector fell 1.8 million findings behind the judges, so batches now run concurrently.

- With all changes, 1,098,886 findings in 151 s of load took 369 MiB at the peak (125 before the first one), and the live count was 8% behind.
- On an overloaded machine writes timed out, and 418 blocks were still called `lost_write`. Only a stale read had ordered an
  *unknown* write after the acknowledged one that it overlapped, and the rule looked for acknowledged writes only.
- The coordinator's peak was 861 MiB, of which 600 came at the very end: it held the reference store's injection log in memory
  three times. It now copies that log in chunks.
- A flood of `refused_write_applied` was tried first. Under `fill_disk` the run produced about 300 findings a second.

**Blame.** A finding counted for the latest fault on its wrong replicas, even if an earlier one had been open during the
missed write, or the latest had begun after the read. A link fault has an event for each server of each side, so isolating one
server counted for all 400. The times that decide this were recorded only if a waiver named an action. They are now always recorded,
so that waivers can be applied afterwards.

An independent tester (a model) then found three mistakes. The first rule for link faults also ignored a server that kept a
majority with a correct replica; but it may have lost its primary. Repairs were recorded only for the sample, so returning damage
of other blocks stayed waived. And a write that timed out after the heal window hid the fault during the missed one.
Later it showed that eight more faults of a server displaced the cause from the finding. The last fault of each action now stays.

**Replaced tests.**

| Test | Change |
|---|---|
| `test_waiver_hides_no_refused_write_after_a_lookup_timeout` | The timeout is gone, with its `inconclusive` case. `test_audit_classifies_and_attributes_each_block_beyond_the_sample` demands the right kind for every block |
| `test_restarted_collector_and_saved_run_have_the_same_findings` | It demanded that fewer than 10,000 violations are investigated, 32 at a time. It now demands that all have their investigated kind |
| `test_frequent_cause_leaves_capacity_for_a_new_one` | It adds a finding, in place of asking for the capacity |
| `test_missing_replica_neither_ends_nor_restores_a_waiver` | Counted and detailed findings take one path, so its two variants are one |
| Two tests in `test_further_script_damage.py` | They read the inherited actions from the journaled row, since a duplicate has no sample |

## Staleness

`max_staleness` skipped writes without measured times, and every source but `read`. So 6 stale reads of the closing probes and the
read-back failed a run whose 17,534 others were waived. The closing probes' records have reference times, which is enough. A read-back
has only the position at the end of its scan, so its staleness is an upper bound.

Giving every read-back finding a staleness is wrong: a rollback between two overlapping writes is called `stale_read` with
`may_be_lost`, and a `lost_write` waiver with `max_staleness` then covers it. Only a reply that no replica explains gets one.

One stale read of an overlapping or timed-out write makes correct stored bytes look like a `late_write` or a `reverted_write`, and the
real defect gives the same history.

| Option | Result |
|---|---|
| Call them `stale_read` | Rejected. That is the usual shape of a real `late_write`, also in a store that never serves a stale read |
| Let the waiver cover them | Rejected: a wrong `pass` for the real defect |
| Keep the kind, and record how stale the read would have been | Chosen. If a waiver covers such a read, the run is `inconclusive` |

`tests/audit/evidence/test_staleness_waivers.py` has each case with its twin. Across two epochs of the reference clock, the staleness
is now taken from the host's clock, or is unknown. The closing probes' staleness omits the commit of the read's begin.

## Old faults

| Option | Result |
|---|---|
| Never archive a node's last fault of each action | Rejected. It repairs waivers, but not the blame, and the last partition may have cut off another server |
| Scan the archive for each replica set | Rejected: one scan of the whole file per set, in a flood over a hundred |
| An index by node and action, loaded at the first finding with eight faults | Chosen. A lookup is a bisection. Its memory grows with the run's store faults, and was not measured at 72 hours |

The run clock stands still without a coordinator, so the time of an earlier write was too early by the downtime. The pairs of position
and run seconds at which the two clocks diverge are now in the metadata store, which also gives `verify` the times of writes.

## A flood that ended `pending`

It had 9 unplanned faults after its last audit: one for each node of the only machine. The agent decoded the reference store's whole
injection log in its event loop, and so missed a report, and the coordinator built the verdict after that copy. The log is now loaded in
a thread, and copied once the verdict is decided. `test_injection_log.py` holds the log back for 7 s.

**Left.** The reports' "after" lines still count the sample. A continuation with an `action` waiver keeps the earlier runs' damage in memory.
