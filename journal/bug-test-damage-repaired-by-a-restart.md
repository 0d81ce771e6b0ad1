# The store's restart repaired a test's damage

**Found by** CI, once.

**How it showed.** `test_bug_free_store_passes_while_servers_join_and_leave` damaged block 0 on server 5, and `verify` passed.

**Cause.** The test was wrong. In that run, the last write of the file was a closing probe of block 0. When `verify` started the store, the
primary's recovery copied that block again: the file changed 5 ms after the new epoch, 8 s before the audit, and all copies were equal afterwards.

**Fix.** The test damages one block in the middle of a file, without a failed write in the history. No closing probe writes such a block. It costs nothing.

**Test.** That test.
