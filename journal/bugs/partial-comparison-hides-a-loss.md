# A partial comparison reported a lost write as a mismatch

**Found by** an independent tester (a model).

**Symptom.** A write reached no replica, and one scanner was paused. The run had both a `replica_mismatch` and a `lost_write`.
If the copies arrived late and `replica_mismatch` was waived, it passed.

**Cause.** [The comparison of the readable copies](peer-hides-a-late-heal.md) reported a plain mismatch without having seen a correct copy.

**Fix.** Such a mismatch has `may_be_lost`, so a `lost_write` replaces it, and its waiver alone gives `inconclusive`.
The finding lists the unread servers as `unreachable`, and includes their faults.

**Cost.** A waived mismatch is also `inconclusive` if its only correct copy was the unread one. A temporary loss that only a
partial comparison sees stays a `replica_mismatch`, which a waiver for `lost_write` does not cover.

**Regression.** Another tester found that the `unreachable` replica counted as correct, so a waiver's `action` no longer covered damage
on all replicas. It now counts as possibly wrong: `test_unread_copy_does_not_rule_out_an_action`.

**Tests.** `test_lost_write_is_one_finding_after_a_partial_comparison` in tests/independent/test_delayed_audit_queries.py, and
`test_waiver_covers_a_partial_comparison_only_with_a_correct_copy`.
