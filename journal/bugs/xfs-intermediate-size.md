# A false `wrong_size` on XFS after a power loss

**Found by** CI, once.

**How it showed.** A script wrote 12 bytes and truncated the file to 55,296 bytes, without a sync. After a power loss the file had 4,096 bytes, which was a `wrong_size`.

**Cause.** The rule allowed only the sizes that a truncation begins or ends with. In Linux, `xfs_setattr_size` sets the size in memory,
writes back the old last block, and only then logs the new size. The end of that write-back logs a size of its own, through `xfs_new_eof`:
the end of the block, limited by the size in memory. A log force between the two transactions makes the first one durable.

**Confirmed without stamphunt** on Linux 7.3. Four threads created files, a fifth one synced another file, and after 0.1 s the file system was
shut down without a log flush. Each row has 25 shutdowns.

| Steps after a write of 12 bytes | Files | With 4,096 bytes |
|---|---|---|
| `ftruncate` to 55,296 | 49,657 | 28 |
| `fsync`, then `ftruncate` to 55,296 | 26,103 | 2 |
| `fallocate` up to 55,296 | 41,776 | 28 |

Writes, copies and `fallocate` could already leave any size up to their end, so only the truncations needed a change.

**Fix.** After a crash of the writer's host, the metadata service or a server, an unsynced truncation may leave any size from the smallest legal one to its own.
One server is enough, because a heal may choose its copy. The final audit does not know the earlier holders, so there any server counts.

| Option | Result |
|---|---|
| Always allow those sizes | Rejected. A running file system changes the size atomically, so a wrong size without a crash would pass |
| Only multiples of the block size | Rejected. That is a property of XFS, and POSIX promises nothing about an unsynced size |

**Tests.** `test_only_a_crash_leaves_a_part_of_an_unsynced_extension`, whose four legal cases fail without the fix, and `test_local_file_system_passes_with_power_loss_and_a_full_disk[xfs]`.
