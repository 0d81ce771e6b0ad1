# Wrong verdicts about scripted files and waivers that were already fixed

Independent testers (models) found these on b78b5ee. c620cae fixed them, and their first scripts were run again.

| How it showed | Cause, and the fix | Test, in `tests/coordinator/` unless stated |
|---|---|---|
| Corrupt bytes in the read-back passed | Only a repeatable answer counted. Now the first one does | `test_defects_during_the_read_back_are_findings` |
| The corrupt reads of a host that returned after the drain passed | The log was judged once. Now again after the audit | `test_reads_of_a_host_that_returns_after_the_drain_are_judged` (new) |
| Deleted files passed during a rebalance, or a spare server's partition | Any fault voided every sync. Now only a crash of all holders does | `test_unrelated_fault_exempts_no_sync` |
| A lost client host switched off the error limit | Its fault covered all hosts | `test_lost_client_host_does_not_excuse_the_errors_of_the_others` |
| Late replies, and those before a kill in a journal outage, were lost | Calls were cancelled, and entries not spooled | `test_late_reply_is_judged`, `test_reply_survives_a_kill_during_a_journal_outage` |
| `ENOENT` for the writer or after a replacement, `EEXIST` for a new name, and zeros in a growing file passed | A step's error was only counted, and the defaults were too lenient | `tests/independent/test_wrong_names.py`, `tests/judge/files/test_strict_rule.py` |
| A file that stayed unreadable got no finding | An error never counted | `test_file_that_stays_unreadable_is_a_finding` |
| Moves, brief shortages and late steps gave findings | Two reads confirmed a copy. Now it gets a heal window | `test_copy_that_is_right_within_a_heal_window_is_no_finding` |
| Waivers covered other servers and times, duplicates, and zeroed files | See `waivers.md` | `tests/findings/test_waivers.py`, `test_stale_read_waiver_covers_no_file_that_stays_zeroed` |
| The examples waived whole kinds | Each waiver now has a source, an action, a staleness, a pattern or a count | `test_no_shipped_waiver_covers_a_whole_kind` (new) |

Two of the testers' model stores gave findings in their controls, through defects of their own that the newer operations
reach: one ignores `O_TRUNC`, and one does not move a renamed directory's subdirectories. With the earlier operations for
the first, and that corrected in the second, the controls have none.

The generated simulation's wrong passes are traced in `whole-run-simulation.md`. Seed 4072 stays: on a store that locates
extents, a fault of any data server excuses an `EEXIST`, and the answer is counted as `file_outage`. On GlusterFS and CephFS
a creation does involve servers that never hold the file, so a narrower rule would give false findings.
