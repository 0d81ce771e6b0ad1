# The reference store missed its heal window on a slow disk

**Found by:** CI, where several runs failed now and then; an independent tester (a model) found the
cause.

**Symptom:** With 60 ms per sync, which is below the stall probe's tolerance, a restarted server
stayed out of sync for up to 38 s. The bug-free store got `replica_mismatch` findings.

**Cause:** Recovery synced about 270 scripted files and directories one after another. The stall
probe leaves room for 50 sequential operations per heal window. The syncs of the shared files, and
those of a format after a wipe, were sequential too.

**Fix:** `run_syncs` in `runtime/disk.py` runs up to 64 syncs at once, in all three cases. One
`syncfs` was not used: it would also make durable what the store forgot to sync, and so hide such a
bug from a power loss.

**Test:** `tests/filestore/test_slow_disks.py` holds each sync until 32 have begun. The first
scenario now passes with 60 ms added to every sync.
