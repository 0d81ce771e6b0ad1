# The oracle of the short-window tests used the wrong clock

**Found by** CI.

**How it showed.** `test_stale_reads_are_reported_and_legal_reads_are_not[0.0002-False]` failed in 8 of 12 runs, with
findings that its oracle could not explain.

**Cause.** Two writes were 1 to 15 µs apart by the store's clock, and overlapped by the clients' clocks. A stale
read then orders them in reverse, and the finding names the second write. The oracle allowed that only for an
overlap by the store's clock.

**Fix.** The oracle also applies the rule to the journaled times. It accepts such a finding only if the block had
a truly stale read, and the finding names that read as a possible cause.

**Test.** `assert_findings_are_true` in tests/end_to_end/test_short_windows.py.
