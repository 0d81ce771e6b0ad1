# Four rules for confirming a wrong replica were wrong

**Found by** an independent tester (a model).

**Symptom.** (1) A correct store whose writes zero one copy for 0.5 s got `replica_mismatch`. (2) A copy
whose corrupt bytes differ in each read ended `pending`, or passed if only some reads were corrupt. (3)
Without placement versions, a heal up to 3 s late passed. (4) A missing copy that only a later restart
restored became a `late_heal`.

**Cause.** (1) Equal content in two reads of a busy block counted as unchanged, but each write can cause
zeros anew. (2) The two reads had to have equal digests. (3) Any change during the confirming reads
counted as an unseen move. (4) `RedundancyWatch` did not look for a later fault.

**Fix.** (1) Zeros and absent or unreadable copies count only once the block is quiescent, which its
hold brings about. (2) Two torn or corrupt reads of a quiescent copy confirm each other, and up to 16
reads look for the second. (3) A brief move can explain an absent or incomplete copy, but not an older
stamp. (4) The finding keeps its kind after a new fault on its servers.

**Test.** `tests/independent/test_replica_confirmation.py`, and
`test_repair_by_a_later_fault_is_no_late_heal` in `tests/independent/test_late_heal_waiver.py`.
