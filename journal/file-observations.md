# A file that is short, long or absent

## The problem

A read that returned 0 bytes counted as a failed read, and nothing looked past the end of a file. A mount
that showed every file as empty, or 1 MiB too long, got `pass`. The fix had to reach adapters that have only
`write`, `read_into` and `close`, without giving them false findings.

## How a session reports it

| Option | Result |
|---|---|
| New values of `BlockStatus` | Rejected. A file that is too long has no block to mark, and code that unpacks the three values would break |
| A sparse dictionary on the batch, by request | Chosen. It is empty on a correct store |

## Finding a file that is too long

`ThreadedSession` reads at `file_size` after one read in 32, once a second, and for every file of the
read-back. If bytes come back, a binary search finds the size. A store that answers at every offset, as an
adapter for a block device might, has no end of file, and is left alone. Comparing with the probe file was
considered instead, and rejected: a mount that lengthens every file lengthens that one too.

## Which ENOENT counts

Two sources of ENOENT say nothing about the file. A client library gets it from the Unix socket of a dead
server, and a store that is not mounted gives it for every path. So an exception counts only if it names the
file, or is not the bare error of a system call. On a mount it counts if the run's directory is still there,
if the same root directory has served files before, or if the file system is not a local one. Everything
else is a failed read, and many of those still prevent `pass`.

The first generated faults on a distributed GlusterFS volume then gave `missing_file`, which looked like a
false finding. `cat` showed the same: with one replica set down, 9 of 20 files did not exist.

## Call times

The exact times of a call were first fields of the batch. That was wrong. A session that wraps
`ThreadedSession`, and flushes before it reports a write, would have passed on a completion time from before
its flush. The times now belong to the completion callback, which such a wrapper replaces.
