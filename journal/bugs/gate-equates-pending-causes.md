# The gate treated all causes of pending blocks alike

**Found by** a model that read the code. The test then reproduced it.

**Symptom.** On constructed trials, a baseline with a server that did not return excused a candidate whose replicas
could not be read.

**Cause.** Shortfalls were compared only up to their first colon, and the cause follows it.

**Fix.** Six causes are now distinguished. Comparing whole texts would separate equal causes on different servers.
Other causes with the same subject still count as one.

**Cost.** None. Stored baselines already have the texts.

**Test.** `test_pending_blocks_need_the_same_cause_in_the_baseline`.
