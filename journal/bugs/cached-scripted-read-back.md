# The read-back of scripted files came from the client's cache

Found by an independent tester (a model), on CephFS with `compare_replicas = false`.

**How it showed.** `verify` passed after the RADOS objects of all scripted files had been deleted. After a remount
it failed.

**Cause.** The read-back used the buffered read of the load's observers, and ignored `direct_io`.

**Fix.** A file session may have `read_uncached`, and a mount with `direct_io` has it. The read-back first reads
through the cache, because a stale cache is a defect too, and then reads the same bytes with `O_DIRECT`. Both
answers are judged. The direct read covers only what the first one returned, so the size is judged as before.

The first version looked for the method on the session object. An adapter that forwards every attribute to its
store then got calls that it did not know. The check is now on the class.

**Cost.** The read-back reads each byte twice. Not measured.

**Test.** `tests/end_to_end/test_uncached_read_back.py` changes one bit in the disk image of a mounted ext4.
