# Damage that only a verification had waived failed the continuation

**Found by** an independent tester (a model).

**Symptom.** A run ended `pending` with an incomplete audit. `verify` found damage, waived it by its `action`, and passed.
A continuation without faults failed on the same blocks.

**Cause.** Only findings with an earlier `continuation_index` were inherited. The continuation journals its verification's
findings with its own index.

**Fix.** Their notes have `is_imported`, and the continuation and its verifications inherit those too.

**Cost.** One optional field in each note.

**Test.** `test_damage_that_only_verify_has_waived_stays_waived_in_a_continuation`.
