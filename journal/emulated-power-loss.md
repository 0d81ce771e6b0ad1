# An emulated power loss that can show a missing sync

**Problem.** Without root, a power loss was SIGKILL of a process that kept its unsynced writes in
memory. Two deliberate errors in the reference store survived it:

- *Data files are never synced.* The scanner must see the replicas, so the store wrote its buffers
  back every 0.25 s. What was written back could no longer be lost, with or without a sync.
- *Replay accepts a torn log record.* A buffer was lost whole or written whole.

Every plain kill was also a power loss, and names and sizes were always durable.

| Option | Result |
|---|---|
| Keep the buffers, and let the scanner read through the store's process | Rejected: the audit would trust the store, and could not read a paused server. |
| FUSE, or a loop device | Needs root or a device. `disk_faults = "real"` already does this. |
| Copy each file at each sync | Rejected: its cost grows with the file, and a log is synced hundreds of times a second. |
| Write through, and keep an undo log until the sync | Chosen. Other processes see what a page cache would show, and the log outlives a kill. |

Only the last was built. Details that mattered:

- **The window for a torn record.** On tmpfs, a record is unsynced for microseconds, so a kill would
  almost never tear one. A power loss therefore stalls syncs for 50 ms first. Every node under load
  then has a sync in progress.
- **A sync covers only earlier writes.** It starts a new undo file, and frees the older ones when it
  returns. Otherwise a store that counts writes during a sync as synced would pass.
- **Inode numbers are reused.** An undo log that is named only by inode could be applied to another
  file. Each one holds a hard link to its file.
- **Names are durable in order,** as in a journaling file system. Reverting any subset would be closer
  to what POSIX allows, but has no obvious meaning for chains of renames. The order holds only between
  [changes that depend on each other](bugs/sync-commits-other-directories.md).
- **The cost.** The first version created and deleted an undo file per commit. They are now reused.
  Servers' CPU milliseconds per write and read on ext4, in three alternating runs of
  `benchmarks.filestore --only requests`: 2.9, 2.9 and 2.5 without the emulation; 4.2, 4.1 and 3.4 with
  new files; 3.0, 3.6 and 3.6 with reused ones.

`tests/filestore/test_power_loss.py` shows both errors, and the correct store on the same 20 seeds.
The journal's tests with real processes passed unchanged on the new emulation.

## Failing sectors

A table of failing ranges would need a lookup on every read, and a way for a write in another process
to clear an entry. The sectors are filled with a pattern instead, and a read that meets it fails.
Writing them clears the failure, as a disk's remapping does, and an audit sees a sector that the store
has not repaired.

A mistake in the first version: every `File.read` checked for the pattern. A finding quotes the bytes
that it found, so a finding about such a sector could have made all copies of the journal unreadable.
It was found by reading the code. Only the store's block files and checksum files are checked now.
