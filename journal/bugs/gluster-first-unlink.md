# The adapter check met a race in a new sharded GlusterFS volume

**Found by** CI, in one of four runs.

**Symptom.** `test_adapter_of_a_real_store` on a sharded volume: "replace b by renaming a failed" with EIO.

**Cause.** The check was right. It runs its scripts concurrently, and three of them delete a file. The first deletion on a
volume creates `.shard/.remove_me`. If several do so at once, the mount logs "Marker file creation failed" and returns EIO.
`examples/gluster/first_unlink.py` shows that without stamphunt:

| `.shard/.remove_me` | Failed calls |
|---|---|
| Absent before each round | 38 of 600 |
| Present | 0 of 600 |

A first guess, that any concurrent rename can fail, was wrong: 2,400 renames on one volume succeeded.

**Fix.** The test deletes one file before the check. The check and its concurrency are unchanged.

**Test.** `examples/gluster/first_unlink.py`, with the command in `docs/store-defects.md`.
