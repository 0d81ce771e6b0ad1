# A waiver beyond its `max_count` failed findings that another one covered

Found by an independent tester (a model).

**How it showed.** Two waivers of `stale_read`, one with `max_count = 2` and one with `max_staleness = "10s"`, gave `fail`
with 20 findings. In the other order they gave `pass`. So adding a waiver could fail a run.

**Cause.** A finding was bound to the first waiver that matched.

**Fix.** A finding keeps all waivers that match. They are applied in order, each counts the findings that no earlier one
covers, and one that exceeds its count is passed over.

Counting every match for every waiver would not depend on the order at all, but could fail runs that pass today, because
the shipped MooseFS waivers overlap.

**Test.** `test_findings_beyond_a_max_count_go_to_the_next_waiver` in `tests/findings/test_waivers.py`.

`tests/independent/test_waiver_counts.py` shows it in a whole run. Its second waiver had `source = "read"`, so the run rightly
failed whenever the audit also saw a stale read: 2 of 5 times. That waiver now covers every source. The test still fails if a
finding is bound to its first waiver.
