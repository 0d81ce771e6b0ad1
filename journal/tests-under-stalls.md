# The component tests and the independent tests under stalls

**Problem.** About every second run of CI failed one test, each time another. [ci.md](ci.md) has the tests of `end_to_end`, `faults` and `cli`.

**Method.** Reading found many thin margins, and could not rank them. Two disturbances did:

- About 2,200 runs of the in-process tests, with each worker stopped for up to 0.8 s about once a second. One test failed.
- About 300 whole-run tests, with 6 to 9 workers on four cores. With 9, and with other processes on those cores, tests took up to five times as long, and failed for lack of load.
  That ranks them, but finds no race. The 159 tests of commands, continuations, waivers, short reads and campaigns passed with 7.

| Test | Cause | Change | Check |
|---|---|---|---|
| Those of `test_recorded_defects.py`, and one on a cluster | An observer journals a wrong copy after 0.1 s, and the finding calls a slower peer `unreachable`. The tests expect each copy's exact state | Their observers wait, through the fixture of the in-process tests | With scanners stopped for 0.25 s at a time, 4 of 5 failed before, and none after |
| `test_concurrent_writes_cause_no_finding_without_a_heal_window` | It looked like a false finding of the rule. But the test's acknowledgement has no time, so it got that of the last record, which preceded the write. A relay's records have times | It takes a generation before the acknowledgement | Under stalls, 3 of 24 failed before, and none of 150 after |
| `test_recorded_clusters.py`, and the schedules of `test_recorded_faults.py` | A cluster needs 2.2 cores, and outages use up most of a load of 8 to 12 s. Five tests missed `min_load_fraction` | The load lasts until the faults have ended, and it has enough writes | All 11 passed with four on four cores. With six workers and other load, two clusters never caught up in 180 s |
| `test_deadlock_rules_out_pass_after_a_relay_crash_in_the_load` | Judge lag paused the load, so no call failed after the relay's recovery | Recorded runs have `max_judge_lag = "60s"` | Under overload, 2 of 2 failed before. Ten at once on four cores passed after |
| `test_lagging_replica_is_pending_...` | By reading: a command had to start within a load of 5 s | The load ends 1,000 writes after it | |
| `test_resumed_run_keeps_its_history` | By reading: the kill could precede the save of the only fault's `block_writes` | It waits for that. The fault lasts 3 s instead of 2 s, so that the kill is still inside it | |
| `test_an_outage_too_short_to_notice_...` | By reading: the store's heal opened a file for each block, shortly before its deadline | It copies whole files | |
| `test_deadline_has_the_duration_in_seconds_without_a_stall` | By reading: random examples, each with a deadline of 200 ms | Hypothesis has fixed seeds and no limits on time | 8,000 random examples passed |

No assertion changed. The clusters' last outages no longer overlap the end of the load by chance.

**Not changed.** The final audit reads the peer that an observer had no time for, but the ledger keeps the first of two equal findings. Letting the complete one replace it
would be the better fix of the first row. Accepting `unreachable` in the tests was rejected, because a checker that reads no peer would pass.
The tests of real stores, and most of `independent/clusters`, were only read.
