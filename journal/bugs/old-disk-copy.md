# The reference store did not notice an old copy of a server's disk

**Found by:** an independent tester (a model), from the documented limits.

**Symptom:** A server that returned with an earlier copy of its directory rejoined the in-sync set.
As the primary it then served old content, so acknowledged writes were lost. No fault of stamphunt
does this, and the checker reported the loss correctly.

**Cause:** The copy has the same disk ID, and the lists of changed blocks had been trimmed since.

**Fix:** Each server saves its disk ID and its last durable record number in the metadata store, at
most once a second, and all servers together 20 times. At its start it compares them with its log.
If the disk is behind, it takes a new ID and is healed in full. Recovery now waits for the metadata
store, as serving did before.

**Test:** `test_server_that_returns_with_an_old_disk_is_healed` in
`tests/filestore/test_old_disks.py`. The test after it shows that current disks keep their IDs after a
kill, a power loss, a full disk, a copy and an upgrade. The mutant `log_never_synced` still gave `fail`
after a power loss of all servers, in one run.

A copy that lacks only the writes since the last save needed [another fix](recent-disk-copy.md).
