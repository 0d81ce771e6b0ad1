# Two tests assumed that a sharded GlusterFS volume stores correct sizes

**Found by** a developer (a model), in repeated runs of a new test.

**Symptom.** `test_only_the_brick_with_the_wrong_attribute_is_reported[f0]` got a second audit finding. Its steps gave
one in 3 of 36 repetitions, each a `wrong_size` of a scripted file on all three bricks.

**Cause.** The findings are true. `stat` and `getxattr` on the bricks, before the test changed anything, gave:

| Bytes appended, and `st_size` | `trusted.glusterfs.shard.file-size`, and the finding's size |
|---|---|
| 131,106 | 131,133 |
| 212,992 | 262,327 |
| 131,072 | 144,573 |

A program without stamphunt appended through one mount, with write-behind off. The bytes on the brick were always correct.

| Four concurrent threads | Files with a wrong size attribute |
|---|---|
| idle | 0 of 143 |
| `stat` | 0 of 115 |
| list the directory | 0 of 170 |
| buffered reads | 14 of 103 |
| O_DIRECT reads | 55 of 140 |
| O_DIRECT reads, `stat` and listings through another mount | 0 of 64 |

A pause of 2 ms or an fsync after every write hid the defect. The source of GlusterFS was not examined.

**Fix.** After the run, and before they damage one brick, both tests set each scripted file's size attribute to its
`st_size` on the brick. They still require exactly one audit finding, with the same workload and limits, and a failure
prints all findings. stamphunt is unchanged.

**Test.** `examples/gluster/sharded_read.py`, with the command in `docs/store-defects.md`. With 27 added to two files'
attributes on all bricks at the end of the run, the `f0` case failed without `restore_size_attributes` and passed with it.
