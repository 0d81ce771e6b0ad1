# A brick with a lost or wrong shard attribute passed

**Found by** an independent tester (a model).

**Symptom.** A GlusterFS brick without a file's size attribute, with a wrong shard size, or with a wrong size of `probe` passed.

**Cause.** An absent attribute counted as "not sharded". The shard size came from one brick. The audit of `probe` read no size.

**Fix.** The scanners describe both attributes of every first shard, of data files, scripted files and `probe`.
A copy that differs from the others is a `replica_mismatch`. The audit of `probe` also checks the recorded size,
and that a whole copy is not too long. The audit's own shard size is the first that two bricks name, because a wrong one would blame every brick.
Taking `st_size` for an absent attribute was rejected: it is right for a file within one shard, although the shard
translator needs the attribute. Cost: one more scanner call per query of the shard size.

A second audit finding in its test was true: see [the cause](gluster-read-corrupts-size.md).

**Test.** `tests/independent/test_gluster_shard_attributes.py`, on a real volume, and `tests/model/test_stored_attributes.py`.
