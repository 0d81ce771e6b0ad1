# The judge lag left out the time of a takeover

Found by a model, from reading this journal.

**How it showed.** The p99 of the lag was 71 ms in a run whose lag had reached 2.6 s. No verdict depends on that figure.

**Cause.** A judge that takes over did not count its replay, because it cannot tell which records another judge has judged.

**Fix.** The judge reports the ranges that it has replayed, with their lag. The client counts the records past the last
position that any judge had reported to it. The journal gives only the age of a chunk's first record, so the others are
interpolated. Counting whole chunks was rejected: the first one begins at the checkpoint, and would report that age as lag.

Its test still failed 4 of 12 times on a loaded machine. Only a segment's leader kept the commit times, and a node that starts late
causes a new segment. A node that opens a segment now gets the times from the previous leader, while it seals that one's segment.

**Limits.** These counts are in the coordinator's memory, so its restart drops them. If the journal's leader died too, the lag
counts from the start of the next segment.

**Tests.** `test_lag_covers_the_time_without_a_judge` and `test_lag_leaves_out_the_records_that_an_earlier_judge_has_reported`
in tests/judge/test_takeover.py.
