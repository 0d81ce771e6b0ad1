# A copy that moves away and back between two placement queries gets no heal window (open)

**Found by** an independent tester (a model).

**How it showed.** A copy left its server, returned empty 0.5 s later, and was filled within a heal window. If the placement queries
failed for 1.2 s around both moves, the run had over 200 false findings. The test's adapter lists the copy before it is filled, which
docs/adapters.md advises against.

**Cause.** `PlacementHistory._record_change` records no arrival if only the version differs.

**What failed.** An attempt took such a change for an arrival on all listed servers. One real run then passed, but the simulated test
kept 3 of its 19 findings, for a reason that was not found. By reading, it also excuses late heals on all copies whenever a version
changes without a move of that extent, as with a MooseFS chunk version or a GlusterFS graph. It was not kept.

**Test.** tests/independent/test_unseen_return.py, expected to fail.
