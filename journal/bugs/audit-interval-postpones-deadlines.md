# A long audit.interval postponed the heal deadlines

**Found by** an independent tester (a model).

**Symptom.** With `audit.interval = "2m"`, copies that healed 9 s after a 3 s window gave `pass`.

**Cause.** A block is overdue once a later generation is a heal window old, and generations were a quarter of that interval apart.

**Fix.** They are at most 0.5 s or one pass apart, as with the default interval.

**Cost.** A long interval no longer saves those journal appends.

**Test.** `test_late_heal_fails_with_any_audit_interval` in tests/independent/test_postponed_heal_deadlines.py.
