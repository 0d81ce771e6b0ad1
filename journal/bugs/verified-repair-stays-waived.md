# A verified repair does not end a waiver

**Found by** an independent tester (a model).

**Symptom.** Damage that returns after a clean `verify` is waived again in a continuation.

**Cause.** `verify` records no repair of its own run's damage.

**Fix.** Every complete verification stores the addresses, contents and replicas of the damage that it still attributes to an
action. That limits all findings journaled before it, for continuations and for later verifications, which had the same bug.

Damage that a later run's own fault caused again equalled the repaired finding, so it was not journaled, and would now have failed
`verify`. Such a duplicate is journaled once, and is not counted.

**Cost.** One metadata value, bounded by the limit on detailed findings. With an `action` waiver, a clean `verify` reads the
journal's findings too.

A run's own last comparison [records such repairs too](repair-during-the-run-stays-waived.md).

**Test.** `test_loss_after_a_verified_repair_is_not_waived`, `test_verified_repair_of_one_replica_ends_its_waiver` and
`test_repaired_damage_that_the_same_action_causes_again_stays_waived`.
