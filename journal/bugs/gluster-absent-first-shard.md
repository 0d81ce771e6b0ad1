# An empty scripted file that one brick lacked passed on a sharded volume

**Found by** an independent tester (a model).

**Symptom.** Such a file was deleted from one brick, and `verify` passed. Without shards it gave
`missing_replica`.

**Cause.** An absent shard reads as zeros. But the first shard also holds the name and the size of the file.

**Fix.** The query for a brick's stored size also tells whether the file exists, and the rule judges both. So
a deleted file that stays on one brick is a finding too.

**Test.** `test_empty_scripted_file_that_one_brick_lacks_fails` in
`tests/independent/test_gluster_absent_files.py`, on a real volume.
