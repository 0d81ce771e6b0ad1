# A test expected `pass` from a GlusterFS configuration with a defect

**Found by** CI, on a loaded machine.

**Symptom.** `test_gluster_corrupts_sizes_only_with_shards[False]` got a `wrong_size`. The script wrote 633 bytes at
4,193,988, appended 349 and unlinked the open file. Its own buffered read then ended at 4 MiB, not at 4,194,970.

**Cause.** The finding is true. In the source of GlusterFS 10.3, write-behind lets a read overtake acknowledged writes
that it does not overlap, and stat-prefetch (md-cache) caches the old size in that read's reply. The first write crosses
a page boundary at 4 MiB, where the kernel presumably split it.

| write-behind | stat-prefetch | Short reads of `examples/gluster/stale_size.py`, which does not use stamphunt |
|---|---|---|
| on | on | 1,944 of 2,000 |
| on | off | 0 of 2,000 |
| off | on | 0 of 2,000 |

Another program without stamphunt issued the script's own calls beside reader threads, with `debug.delay-gen` on the
bricks. Of 4,229 reads, 20 ended at 4 MiB, and 12 at the end of the first write.

**Fix.** Both cases of the test enable only write-behind, which is all that the sharded defect needs. The expected
verdicts, the workload and the limits are the same. stamphunt is unchanged.

**Test.** `examples/gluster/stale_size.py`, with the command in `docs/store-defects.md`.
