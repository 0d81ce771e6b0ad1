# Many late violations crashed the coordinator

**Found by** an independent tester (a model), from reading the code.

**How it showed.** A relay was paused for 15 s while its clients read more than 128 MiB of corrupt blocks. The
coordinator crashed 20 times, and the run ended with 0 findings.

**Cause.** The slow path gives all violations of one replay the same position, and a reply of the judge had to
hold all events of a position. It exceeded the limit of a frame.

**Fix.** A reply holds about 16 MiB, and says how many events of its last position it has covered.
`HistoryClient.get_events` asks for the rest, so a position is still a valid cursor for the collector. Every
judge has the same events in the same order, so another one can continue.

**Test.** tests/judge/ordering/test_late_violation_volume.py.
