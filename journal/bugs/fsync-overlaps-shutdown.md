# An emulated power loss let an fsync succeed without its data

**Found by** a repeated run of the real-store tests.

**Symptom.** `test_local_file_system_passes_with_power_loss_and_a_full_disk[ext4]` got a `wrong_size`. A script had
appended 17 bytes and synced them, just as a `power_loss` began. `debugfs` showed the old size on the disk.

**Cause.** The finding was true, and the hook was wrong. It shut the file system down while clients were calling it. An
`fsync` that overlaps the shutdown can return success although its transaction is dropped. After a real power loss, no
caller sees that reply. Without stamphunt, 16 threads appended and synced through 150 shutdowns on Linux 6.18:

| Shutdown | Files that lost a synced append |
|---|---|
| ext4 | 16 |
| ext4, with `shutdown -f`, which flushes the log first | 20 |
| XFS | 58 |
| ext4 and XFS, with the writers stopped | 0 and 0 |

**Fix.** The test's hook stops the clients for the moment of the shutdown (`tests/support/disk_shutdown.py`). Unsynced
data is lost as before. The GlusterFS tutorial's hook had the same mistake, and now stops the brick first, as the example
stores' hook already did. `docs/faults.md` tells authors of hooks.

**Cost.** No system call of that test is inside the kernel during the shutdown.

**Test.** The one above.
