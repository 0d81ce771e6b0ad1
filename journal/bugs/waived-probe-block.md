# Waived damage in the probe file failed the continuation

**Found by** an independent tester (a model).

**Symptom.** The preflight check of a continuation reported, unwaived, a block that the earlier run's waiver had covered.

**Cause.** There were two, and an earlier attempt failed because it removed only the first.

- The check expects zeros before its first write, so the block looked rewritten.
- The verification stored the remaining damage before it had read the probe file, so that damage counted as repaired.

**Fix.** A block in which only zeros are expected does not count as rewritten. The verification stores its result after its last
comparison.

Reading that code showed two more errors. A client host's saved wrong reads were reported again by every continuation; they now
carry their run's index. And the route probes' stamp is legal in every block of the probe file, so a new loss there inherited the
action even after a rewrite; that stamp is now ignored.

**Cost.** None.

**Test.** `test_waived_probe_block_stays_waived` and `test_rewritten_probe_block_inherits_no_action`.
