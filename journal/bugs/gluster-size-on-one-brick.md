# A wrong file size on one brick of a sharded volume passed

**Found by** an independent tester (a model).

**Symptom.** One brick's `trusted.glusterfs.shard.file-size` was wrong. `verify` passed unless that brick
served the reads.

**Cause.** The scanners read only the shards' bytes.

**Fix.** They also read that attribute of each data file, and a difference is a `wrong_size`. The first fix
left out scripted files. Their stored sizes must now be legal and equal. Cost: one more query per name, in
the same call. A sharded run is not asserted to pass in the test: GlusterFS once answered a read during an append with
zeros past the end of the file.

**Test.** `tests/independent/test_gluster_shard_size.py` and `test_gluster_scripted_size.py`, on a real volume, and
`tests/judge/files/test_stored_sizes.py`.
