# A heal deadline during an outage of the checker was not enforced

**Found by** independent testers (models) for the coordinator, the scanners and the placement, and by reading the code for the judge.

**Symptom.** A copy healed after 2.5 heal windows. The run passed if its shard's judge or the coordinator was paused, or if placement queries
failed, from before the deadline until the heal. On GlusterFS, a fault of the first mount was enough for the last case.

**Cause.** A read at a deadline needed the judge, the coordinator and a placement query at the same time, and was dropped without one of them.

**Fix.** Whichever process still runs reads the due blocks, and the reads are confirmed and judged after the outage.

- Each pass returns the blocks that have not matched. While the next pass is late, the coordinator reads the due ones.
- While no pass is requested, the judge reads them, between two placement queries. The coordinator later applies the faults, stalls and moves.
- While placement queries fail, the queue uses the last known locations. A wrong copy waits up to 300 s for a query with the same version.

A late confirmation needs two more rules. The deadline of a new copy is kept for 600 s after it has passed, because it may excuse an
earlier read. A record from before a `late_heal` is no recurrence: a first version counted one heal twice.

An independent tester (a model) found two false findings in the first version, both from a move away and back during the outage. So a judge's
read counts only if the coordinator knew its location before. If any query of the coordinator has failed since the read (counting only the comparison's own queries
still failed 4 of 6 real runs, against 0 of 6), an `ExtentTarget` gets a finding only for an older stamp,
unless the extent is on all servers, because the versions of MooseFS and GlusterFS can miss such a move. See
tests/independent/test_returning_copies.py. The case of `test_deadline_is_enforced_during_a_placement_outage` with zeros on a chunk is expected to fail.

**Cost.** Up to 8,192 addresses per pass of all shards, and two direct reads of each due block during an outage.

**No fix for the copy's own scanner.** Only that process reads the server. Take a copy that is stale at 0.8 heal windows, when the scanner
is paused for 12. Whether it heals at 0.95 or at 4, every process gets the same answers, so both runs get the same verdict. The first is a correct
store with one fault of the checker, and must pass. `test_late_heal_does_not_pass_while_the_scanners_are_paused` is expected to fail, and
`test_heal_in_time_passes_while_the_scanners_are_paused` is the other run.

**Open.**

- The agents list a stall for 30 s, so the reads of a coordinator's pause of over 20 s could give a false finding, and are discarded.
  `test_deadline_is_enforced_during_a_long_pause_of_the_coordinator` is expected to fail. The judge does not read at all if a machine lists a
  metadata node of the store, because only the coordinator detects its outages.
- The rest is in [the placement's cases](read-discarded-in-a-placement-outage.md) and [the judge's](write-without-a-judge.md).

**Tests.** tests/audit/recheck/test_unread_deadlines.py, `test_late_heal_does_not_pass_while_placement_queries_fail`,
`test_late_confirmation_keeps_the_heal_window_of_a_new_copy` and `test_record_from_before_a_late_heal_is_no_recurrence`.
