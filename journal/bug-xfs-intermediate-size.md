# An intermediate size on XFS after a power loss

**Found by** CI, once.

**How it showed.** A script wrote 12 bytes and truncated the file to 55,296 bytes, without a sync. After a power loss the file had 4,096 bytes, which was a `wrong_size`.

**Probable cause.** XFS writes the last block before it logs the new size. The rule allows only the sizes that a step leaves. This is not confirmed.

**Fix.** None was tried. The bug is open.

**Test.** `test_local_file_system_passes_with_power_loss_and_a_full_disk[xfs]`, an expected failure that is not strict.
