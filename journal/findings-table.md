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
  The closing probes have no measured times, so their 10 stale reads need a waiver without `max_staleness`.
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

**Left.** The gate's trials and the reports' "after" lines still count the sample. A continuation with an `action` waiver keeps the
earlier runs' damage in memory. After a coordinator's restart, the time of an earlier write is estimated too early by the downtime.
A cause is not found if it is archived, or more than 256 faults of the replica set back.
