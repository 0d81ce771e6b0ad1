# Cleaning /dev/shm made a restarted relay discard results

**Found by** an independent tester (a model), from reading the code.

**How it showed.** In a test, the spools' revisions were removed from shared memory, and the relay was restarted. The
read results that waited in an intact spool never reached the journal, and no count showed that.

**Cause.** The revision exposes a spool that was restored from a snapshot. Without it, the relay removed the
spool unread.

**Fix.** A spool whose client still holds its lock is no old copy, and is used as usual. The events of any other
spool of the same boot are journaled, because they happened even if the spool is old. Only its cancellations
are not trusted, so its remaining intents become `unknown`.

**Test.** `test_outcomes_are_kept_if_shared_memory_was_cleaned` in tests/workload/spool/test_spool.py.
