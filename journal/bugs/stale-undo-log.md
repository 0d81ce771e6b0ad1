# An emulated power loss reverted synced data in a copied directory

**Found by:** an independent tester (a model).

**Symptom:** After `--continue-from`, or after resuming a copy of a stopped run, one `power_loss`
gave the bug-free store hundreds of `lost_write` findings.

**Cause:** Undo logs are named by inode number. A copied file has a new inode, so no sync
invalidated its old log, but `cp -a` keeps the log's hard link to the file. The power loss applied
every log. A run without `power_loss` between two runs with one left stale logs too, because its
disks are not volatile.

**Fix:** An agent deletes a node's undo logs when it starts, before any process of the node runs.
What an earlier agent's processes had not synced counts as written back, as a kernel would have
done.

**Test:** `test_power_loss_keeps_what_was_synced_after_an_earlier_run` in
`tests/runtime/test_disk.py`.
