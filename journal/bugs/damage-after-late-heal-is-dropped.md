# Damage that returned after a late heal was dropped

**Found by.** An independent tester (a model).

**How it showed.** With a waiver of `late_heal`, a copy healed late and then went wrong again for good. The
run passed, although the final audit had read the wrong copy.

**Cause.** The ledger kept the key of the replaced mismatch, so every later observation was a duplicate.

**Fix.** A finding of the audit has a `recurrence`, which is set before it is journaled and is part of its
key. A `late_heal` replaces only the finding with its own recurrence. Forgetting the key was rejected: a
coordinator reads its own notes again, which would bring the replaced finding back.

**Test.** `tests/findings/test_recurrence.py`, and `test_permanent_damage_after_a_late_heal_fails_the_run` in
`tests/independent/test_late_heal_waiver.py`.
