# A silent or moving peer hid a late heal

**Found by** an independent tester (a model).

**Symptom.** A copy healed 9 s late. The run passed if the scanner of a healthy replica was paused, or if a healthy copy moved
five times a second.

**Cause.** A comparison needed all copies of an extent, and any change of its location voided the result for all of them.

**Fix.** In both cases the coordinator queries the placement, and judges the readable copies by the history alone. The faults of all
listed servers still count. Across a move, only an older stamp on a server that is listed before and after the reads is reported.
Such a finding is never a `lost_write`, but [one can replace it](partial-comparison-hides-a-loss.md).

**Cost.** One more placement query and comparison for such blocks.

**Later fixes.** Without `read_cached`, no copy is known to be wrong, so the readable ones were never compared alone. And one
comparison covered all due blocks, so the silent scanner of an unrelated server discarded it. The queue now names its silent scanners,
and their extents get a comparison of their own. Any comparison that fails on a server is repeated without that server.

**Open.** A zeroed or absent copy is reported as soon as one comparison overlaps no move. If the version changes during every
comparison, a correct store gives the same answers: it moves that copy away and back, and has a heal window to fill it. A version does not
say which copy has moved, so no fix is possible. `test_zeroed_copy_is_reported_while_its_peers_keep_moving[1]` is expected to fail.
See also [deadlines during an outage of the checker](deadline-during-a-checker-outage.md).

**Tests.** `test_stale_copy_is_reported_while_its_peers_cannot_be_read`, `test_stale_copy_is_reported_while_its_peers_keep_moving` and
`test_crash_of_an_unreadable_peer_postpones_the_deadline` in tests/audit/recheck/test_heal_deadlines.py. For the later fixes:
`test_stale_copy_is_reported_without_its_peer_and_without_cached_reads` and `test_deadline_is_enforced_while_another_servers_scanner_is_paused`.
