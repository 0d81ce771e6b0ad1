# A second reading of the tests that the heal rule replaced

**Problem.** The switch to the heal rule deleted the queues' tests, and tests in real time now accept unobserved heals.
An observer that reads nothing might then pass the suite.

**Mutations.** Each was run against three simulated tests: `test_late_heal_fails_with_any_audit_interval` (two cases) and
`test_copy_with_a_media_error_is_violated_and_not_merely_unread`.

| Mutation | Failed |
|---|---|
| The observer reads and journals nothing | 3 of 3 |
| It skips each read of a block that is due | 3 of 3 |

**Cases that had no successor in the journal's tables.**

| Promise | Test now | With the mechanism removed |
|---|---|---|
| Stored blocks are read again at a fault's deadline | `independent/heal/test_damage_at_rest.py` | No finding |
| A planned write does not erase damage at rest | The same file | 3 findings instead of 44 |
| A wiped server is verified after a bounded comparison | `test_comparison_of_a_wiped_server_that_reaches_its_limit_is_counted` | Not run |
| The end of its data is still sampled | `test_end_of_a_wiped_servers_data_is_sampled_beyond_the_byte_limit` | Not run |

The last one is weaker than its predecessor: it loses the last 256 blocks, not the last one, because the sample is now random.

**Slow scanners.** An observer journals a wrong copy after 0.1 s, without the peers that have not answered, and a scanner stops
after 0.5 s. The in-process tests expect exact lists of servers and exact counts. With random delays of 0.15 and 0.7 s in the scanners' threads,
2 of 7 failed. The fixture `disable_read_timeouts` makes the observers wait. Accepting unread peers in the assertions was rejected, because a
wrongly named server would then pass. The simulated tests keep the timeouts. With the fixture, all of these tests passed with such delays,
and with their process stopped for up to 3.5 s about once a second.

**Races in the new tests in real time.** They were found by reading, and none was reproduced.

| Test | Race | Change |
|---|---|---|
| `test_replaced_machines.py` | It took the lowest process ID for a machine's node, but IDs wrap around | It keeps the launcher's children |
| `test_watching.py` | A first report without the finding, rendered in over 9 s, postponed the next one beyond the test's timeout | That pause is disabled |
| `test_failover.py` | A coordinator killed before it had saved the wipe's `block_writes` left no fault with an effect | It waits for that count |
| `test_updates.py` | Kills between a status and the stop let the stopped run's status satisfy the wait for the resumed one | It counts after the stop |
| `test_whole_run.py` | A stall during its only kill, of 1 s, left that without effect | The kill repeats until one has met writes. `min_fault_fraction` is 0, because `finish` can coincide with a repetition |

**A second reading of five later changes.**

| Test | Result |
|---|---|
| `test_absent_server_is_named_and_holds_up_no_other_set` | Its assertions are unchanged. The old order, a first placement query during a fault, leaves the other set's copy pending, not passed. That is a known issue |
| `test_cost_of_a_sparse_store_follows_the_written_bytes` | It allows at most 12 more block reads, each for a counted recheck. Reading one hole's extent would take 256 |
| `test_lost_heal_is_found_without_any_client_read` | It no longer sees a read of the load after the last sample. It newly requires that the audit made the finding, and that no read made one, which is its claim |
| `test_faults_that_fall_due_in_a_pause_of_the_coordinator_follow_it` | Its predecessor required the defect. It needs 30 of 34 faults, where the defect gave 14, and `test_verdict.py` has the limit |
| `.ci/minimum-versions` | Accepting unobserved heals is sound, because their reasons are checked. But it had come to ignore the exit code, so a crash or a hang after the verdict passed. It now requires the verdict's code |

The changes in [ci.md](ci.md#races-and-hangs-that-a-whole-run-meets) had a second reading too. All keep or add assertions, but one:
`test_full_output_directory_is_named_without_a_traceback` now requires exit code 3 if the run has written an `inconclusive` verdict and its report.
That is the documented code. The test still rules out `pass`, a finding and a traceback, and requires the cause.

**A second reading of the tests of scripted heals, and of the bounds of the observer.** No mechanism was removed for it.

| Test | Result |
|---|---|
| `test_script_obligations.py` | Its predecessor tested that an outage of the coordinator makes a heal unobserved, a rule that is gone. It checks exact counts on both sides of each deadline. The case with a stall has no successor |
| `test_simulated_script_heals.py` | Stricter: two cases now require `pass` and `fail` instead of `inconclusive`, and all check the violated heal |
| `test_violations.py` | The expected values are unchanged. Three tests add a fault update, which a late heal now needs, and a new test omits it |
| `test_simulated_files.py` | It compares the same three fields, by name |
| `test_read_beyond_the_age_limit_is_counted_and_its_bytes_are_judged` | Its times moved by the 60 s that a read stays open longer. Its assertions are unchanged |
| `test_crash_after_a_finding_repeats_no_read` | It no longer compares the counts of two runs. It requires that the successor has the step `PROBE` and logs no work before its verdict, which is its claim |
| `filestore/test_gateway.py` | The group has three members instead of one. The old assertions are unchanged |

## The changes against flaky tests

Read by someone who had not written them. The loads that end on an event keep their assertions. Three changes are weaker than what they replaced:

- `test_full_output_directory…` accepts exit code 3 if the run could write its verdict and report.
- The recorded defects run without the observers' read timeouts, and so no longer show that a finding can list a slow peer as `unreachable`.
- Recorded runs have `max_judge_lag = "60s"`, and the default run a higher priority.

The timeout that ends a hanging test is now 1,200 s. No test had reached the former 600 s without a hang.

Two changes after a failed CI run have had no second reader:

- `test_wrong_answer_about_a_name_fails` got a `pass`. Its store answers ENOENT for 0.5 s after a rename, which is legal while a cache may still hold the name's
  absence. Six instrumented runs had 5 to 16 such answers and 1 to 5 findings, so about one run in twenty provokes none. The failed run's
  answers were not traced. The load now lasts until the first finding, and at most 60 s.
- `test_only_contiguous_matches_under_one_digest_are_skipped` no longer expects a cell to be verified up to its wrong block. The batch's count of blocks could
  not be divided there, so `replica_blocks_verified` was too high. Such a cell now does not advance.
