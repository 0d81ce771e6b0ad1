# Legal short writes made scripted files `inconclusive`

Found by an independent tester (a model), from the manual page of `pwrite`.

**How it showed.** A FUSE store wrote at most 4,608 bytes per call. The block load continued such writes, but every
longer write of a script failed, and the run exceeded the error limit.

**Cause.** `PosixFile` turned a short count into `EIO`.

**Fix.** It writes the rest. `ENOSPC` after a first part becomes `EIO`, because a refusal means that nothing was
written. A count of 0 is `EIO` too.

**Test.** `tests/targets/test_posix_files.py`.
