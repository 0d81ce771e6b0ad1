# A silent client host postponed the deadline of a missing copy

**Found by** an independent tester (a model).

**Symptom.** An extent with old data lacked a copy for 20 s, with a window of 14 s. The run passed if a relay was paused for 9 s.

**Cause.** [The search for the first write](../first-write-to-an-under-replicated-extent.md) waited for a new generation, and so for
the host. It dated the data at its end, because the extent's first block had been written again.

**Fix.** A second task searches what the judges have already judged, without a generation. The earlier date counts.
Any quiescent block that the search sees dates its extent. Converting positions to seconds was rejected: they jump at a failover of the clock.

**Cost.** Usually one more search for each under-replicated extent that is not prefilled.

**A slow judge.** The deadline was still late if the judge itself answered late, and all blocks were written meanwhile: a block's state
has only its last change. After a search of over 0.5 s, the coordinator now looks up the earliest acknowledgement among the last 50 operations
of the extent's first block, and dates the data at the first generation after it. These lookups end after 2 s per search, and further
extents keep the later date. Tests: `test_slow_judge_does_not_postpone_a_missing_copy` and
`test_first_write_during_a_slow_search_is_dated_by_the_next_generation`.

**Test.** `test_blocked_generation_does_not_postpone_the_deadline_of_old_data` in tests/audit/scheduler/test_first_writes.py.
