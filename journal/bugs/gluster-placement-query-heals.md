# The GlusterFS placement query healed a lost copy

**Found by** an independent tester (a model).

**Symptom.** A file was deleted on one brick of a volume with two replica sets. `verify` passed, or said
`late_heal`.

**Cause.** The adapter read `glusterfs.pathinfo` through the mount. That is a lookup, and a lookup
recreates a name that one brick lacks. The query for a file's GFID did the same on sharded volumes.

**Fix.** The adapter asks the parent directory for `dht.file.hashed-subvol.NAME`, which does not look
the name up. The scanners then inspect the name on that replica set's bricks, and a link file is
followed once. Only a file that is absent there, or in a migration, is still looked up. So a file that a
changed layout has left without a link file can still be healed by the query.

**Test.** `test_placement_query_does_not_heal_a_lost_copy` in `tests/targets/test_gluster.py`, on a real
volume with and without shards.
