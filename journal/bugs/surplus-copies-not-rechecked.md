# The recheck queue ignored copies beyond `replica_count + 2`

**Found by** a model, from reading the code, and shown in the simulated whole run.

**Symptom.** With five copies and `replica_count = 2`, the last copy healed after four heal windows, and the run passed.

**Cause.** The queue's table has a fixed width, and a block matches once the copies in it do. The final audit reads all copies.

**Fix.** With more copies, the last one in the table counts as unread, so all copies are compared at the heal deadline.

**Cost.** One comparison per written block of such an extent, as for an adapter without `read_cached`. Damage on those copies causes no hold.

**Test.** `test_late_heal_of_a_surplus_copy_fails`.
