# An original directory is refused after a crash

**Found by** an independent tester (a model).

**Symptom.** An original directory is refused after its file system crashed without a reboot.

**Cause.** Its unsynced commit count is behind the one in shared memory. `--moved` overrides that, which is no fix.

**Fix.** The mark in shared memory also has the offset, size and checksum of the node's last group commit. A directory whose
count is behind is accepted if its write-ahead log has those bytes. They are synced before the mark is written, so the original
has them and an older copy does not. Syncing the count would have doubled the syncs per commit. Comparing inodes would have
accepted a rolled-back volume.

`--moved` also deleted the marks through any copy, before every check, so that the copy was accepted afterwards. It now deletes
them only through the original, and only if that is not running.

**Cost.** One XXH3 checksum per group commit. With faults on history nodes, a third sync per commit.

**Test.** `test_run_is_finished_after_its_volume_lost_unsynced_data` and
`test_moved_does_not_delete_the_commit_marks_through_a_copy`.

**Regression.** Independent testers (models) showed that a directory with the history nodes' disk images was refused after a power
loss, and even with `--moved` after a move. The last commit cannot be looked up in an unmounted image. A run with faults on history nodes
now also syncs the directory's own count (tests/runtime/test_commit_marks.py). Letting `--moved` accept another inode (4ebb476) was
undone, because that also accepted a recent backup.
