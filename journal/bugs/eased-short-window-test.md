# The test of short stale windows was eased after it failed (J3)

**Found by** an independent reviewer (a model), from the commit history.

**How it showed.** The test first required 99% of all stale reads. After failures it accepted 97% at 0.2 ms, and left out reads
and overwrites within 10 µs of an acknowledgement.

**Cause.** The time between a call and the reading of the clock hides the order of two calls. At the time, 1.7% of the stale reads
were missed at 0.2 ms, and in a sample of 198, two misses exceeded the limit.

**Fix.** The test requires 99% of all stale reads again, without an exemption. It keeps the later, additional requirement of every
read that is stale by the clients' timestamps. The product needed no further change: a write's journaled interval is now 2 to 4 µs
longer than the store's at the median. Which commit achieved that was not traced.

**Measured** in 20 runs on four cores, beside three busy processes: samples of 542 to 3,633 stale reads, of which at most
0.3% were missed.

**Test.** `assert_stale_reads_are_reported` in tests/end_to_end/test_short_windows.py.
