# The trailer of a short last chunk was a finding

**Found by** an independent tester (a model).

**Symptom.** A correct store whose chunks end in a trailer got `corrupt_block` on each file whose last
chunk was not full.

**Cause.** The check for overlong shards assumed that a trailer begins at the extent's end.

**Fix.** Without `has_plain_extent_files`, only a stamp past the data is a finding. `cephfs` and `moosefs`
now set that attribute, which costs one more open per copy.

**Test.** `test_trailer_of_a_short_last_chunk_is_no_finding` in
`tests/independent/test_late_store_changes.py`, and `test_stamp_past_the_end_of_a_chunk_is_no_trailer` in
`tests/audit/scheduler/test_replica_files.py`.
