# Stale reads passed while a client host was cut off

**Found by** an independent tester (a model), with its own record of the client calls.

**How it showed.** On a cluster, a client machine lost its link to the checker for 3.2 s, or its relay was paused that long. Its
clients read 16 versions that another host had replaced 0.5 to 2.5 s earlier. The verdict was `pass`. Without the fault, all 16 were reported.

**Cause.** Clock exchanges over 2 s apart gave only causal bounds, so every call during the outage seemed to span all of it.

**Fix.** Exchanges up to 120 s apart give estimated bounds, if both agree on the offset within 200 ppm of the time between them.
With the tester's script, a lost link now gives 18 of 18 findings, and a paused relay 16 of 16.

**Cost.** The assumption that the offset does not change and change back now spans the outage. A false finding needs both the
host's and the reference's clocks to stop during it, equally long within 24 ms and a round trip.

**Counted.** Longer outages keep causal bounds, because that tolerance grows with the gap. So does an outage during which the
reference fails over or a clock steps: the two exchanges then say nothing about the offset between them.

**Tests.** tests/judge/ordering/test_exchange_gaps.py covers both directions. `test_stale_read_during_a_long_disconnection_is_reported`
demanded a finding for one of two twins whose logs are equal byte for byte. `test_read_during_a_long_disconnection_is_unobserved` replaces it:
in both, the verdict's second line counts the read as unobserved, and beyond `min_narrow_bound_fraction` the run cannot pass. `test_bounds_across_missed_exchanges_count_as_wide` now uses a gap of 121 s instead of 5 s.
