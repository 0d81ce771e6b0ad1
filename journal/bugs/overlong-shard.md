# An overlong shard passed

**Found by** an independent tester (a model).

**Symptom.** 64 KiB of random bytes past `file_size` on one brick of a sharded GlusterFS volume passed.

**Cause.** The check of a replica's length skipped every copy with a key.

**Fix.** Such a copy must hold zeros between `file_size` and its extent's end. Past that end a plugin's
copy may have a trailer, so only an adapter with `has_plain_extent_files`, which `gluster` sets, is
checked there. Another tester (a model) then hid bytes behind 1 MiB of zeros, so all of the excess is now
read (`test_bytes_after_a_long_padding_are_reported`).

**Test.** `test_bytes_past_the_end_of_a_chunk_are_reported` in
`tests/audit/scheduler/test_replica_files.py`.
