# `heal_times` included the time for reporting the late heals

**Found by** an independent tester (a model).

**Symptom.** With 2,000 to 4,000 `late_heal` findings, `heal_times.max_seconds` was 31 to 45 for a rebuild of 21 s.

**Cause.** The clock was read after the findings had been reported, which takes about 10 s for 2,000 detailed ones.

**Fix.** The heal ends at the last read that found a reported copy right, as for the findings' own `heal_seconds`.

**What remains.** A block is watched only after its first report, and the next confirming read waits for the previous
report. A heal that ends during such a report is timed at the end of that report.

**Test.** `test_heal_time_excludes_the_time_of_the_report` in tests/audit/recheck/test_overdue_comparison.py.
