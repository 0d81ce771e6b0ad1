# The example stores' findings on scripted files, checked by a replay

The question was whether `examples/*/scripted-files.toml` get false findings. For one run per store, a temporary
wrapper logged every system call on a scripted file, with its times, arguments and reply. A separate program, which
imports nothing of stamphunt, repeated the changes on tmpfs. It flagged a reply if no state of the tmpfs file, from
the last `fsync` before the open to the last call that had begun, has that name, size or byte. A finding counts as
confirmed if a reply of the same script was flagged in the same respect. Neither program is kept, but
[the tests' oracle](real-store-tests.md) does the same.

| Store | Load | Scripts | Confirmed | Not confirmed |
|---|---|---|---|---|
| CephFS | 60 s | 327 | 5 `stale_read`, 2 `corrupt_block`, 10 `lost_write` | 0 |
| MooseFS | 120 s | 807 | 7 `stale_read`, 1 `lost_write` | 0 |
| Sharded GlusterFS with write-behind | 30 s | 206 | 40 `wrong_size`, 5 `corrupt_block`, 4 `lost_write`, 2 `missing_file`, 1 `stale_read` | 1 `lost_write` |

The last came from the audit of the bricks, which the replay does not see. It was
[a false finding](bugs/deleted-file-read-as-shard.md). Two other kinds came from that audit in an earlier run, and remain
unconfirmed: a `corrupt_block`, and a `wrong_size` after a rename.

The replay also flagged 9, 25 and 15 scripts without a finding. It is stricter than the contract: it allows no size
inside an unsynced write, and no zeros in a read that overlaps a truncation. Most of the 39 that were listed look like
one of these. They were not examined one by one.

**Empty `replicas`.** In an earlier run, 1 of 32 CephFS findings had none: its script's next steps deleted the
file. So did 5 of 11 on MooseFS, all for old bytes at offset 0 where zeros belong, presumably in a hole without a chunk.
That CephFS run also showed [a correct copy that was blamed](bugs/running-script-blames-a-copy.md).
