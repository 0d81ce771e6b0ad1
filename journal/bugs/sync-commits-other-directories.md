# The emulated power loss hid a missing directory sync

**Found by.** A model, from reading this journal.

**How it showed.** A file was created without a sync of its directory. After a later creation and sync in another
directory, no power loss removed it.

**Cause.** A sync committed all earlier changes of names on the disk.

**Fix.** It commits those in its directory, and what they depend on: earlier changes in the other directory of a rename,
and of any path above or below a committed one. The rest touch other paths, so they can still be reverted in order.

**Cost.** The uncommitted changes are indexed by path, and a removal that is never synced keeps its file's space until its
directory is synced or removed. Only the emulation pays this.

**Test.** The last three tests of `tests/runtime/test_disk.py`.
