# `verify` failed files that were not writable

**Found by.** An independent tester (a model).

**How it showed.** After `chattr +i`, every block of a correct store was an `unreadable_block`.

**Cause.** Reads and writes share descriptors, which are opened with O_RDWR.

**Fix.** A read that gets EPERM, EACCES or EROFS is repeated on a read-only descriptor.

**Test.** `test_verify_reads_files_that_are_not_writable` in `tests/end_to_end/test_ownership.py`, with a
read-only mount.
