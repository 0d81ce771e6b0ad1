# Bytes past the end of a scripted file were not read in shards, chunks and objects

**Found by** an independent tester (a model).

**Symptom.** One byte was planted past the end of one copy per file, as after a missed truncation. `verify` missed
13 of 14 on sharded GlusterFS, and 14 of 15 on MooseFS.

**Cause.** The reads of an extent ended at the file's largest legal size.

**Fix.** With `has_plain_extent_files`, the rest of each extent that the audit locates is searched for data, and its
copies must be equal there. Requiring zeros was rejected, because a store may keep truncated bytes on all copies.
Cost: one search and about one short read per copy.

**Test.** `test_data_past_the_end_of_a_scripted_shard_is_a_finding`, on a real volume, and
`test_copies_must_be_equal_past_the_largest_legal_size`.
