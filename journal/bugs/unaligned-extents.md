# A store whose extent size is no multiple of 4096 stayed `pending` or got false findings

**Found by** a model, from reading the code, and by an independent tester (a model) in a whole run.

**Symptom.** With blocks of 512 bytes and chunks of 20 blocks, every scan failed with `EINVAL`. A plugin that
accepted the unaligned and negative offsets got false `missing_replica` findings.

**Cause.** The scanner aligned its reads within the file, and not within the extent's copy.

**Fix.** It aligns them within the copy, and drops the blocks that an aligned read adds past the extent's end.

**Test.** `tests/audit/scheduler/test_unaligned_extents.py` and `test_objects_of_any_block_count_cause_no_finding`.
