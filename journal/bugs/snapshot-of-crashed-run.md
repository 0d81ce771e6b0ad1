# A restored snapshot of a crashed run gave false findings

**Found by.** An independent tester (a model).

**How it showed.** The output directory was copied during the load, and restored after SIGKILL. `finish` reported
`lost_write` on a correct store.

**Cause.** The generation advanced only at the start and at an orderly end.

**Fix.** It also advances every 2 s, and the counter outside the directory is synced too. For the time in between, each
journal node of a local run counts its commits in the directory, in shared memory and in the state directory, and syncs
that last count before it acknowledges them. A directory with a lower count is refused. No write reaches the store
without such a commit.

**What failed.** The first version had no synced count, so a reboot made it accept a snapshot from the last 2 s. It also
[refused an original](original-refused-after-a-crash.md) whose file system had crashed.

**Cost.** Two synced files every 2 s, and a second sync per group commit of a local run on an external store. In three
pairs of runs at 2,000 block writes per second on a busy disk, the median journal wait rose from 8 to 16 ms to 14 to 66 ms,
at the same write rate.

**Still open.** A [backup of etcd](restored-etcd.md) from the last second is accepted. A user without a writable
state directory has only the count in shared memory.

**Test.** `tests/independent/test_crashed_directories.py`.
