# Which directory owns a run's files

`clean` deleted the store's files for any directory with a `run.json`: a copy, `verify/`, an unpacked
bundle, or a continuation that had not begun. Two continuations of one run both started, and reported
each other's writes.

| Option | Result |
|---|---|
| Record the path | Refuses a renamed directory, and accepts an old copy that is restored in place |
| An owner record in the store | Exact, but needs a new call in every adapter, and a reachable store before any refusal |
| Record the directory's inode | Chosen. A rename keeps it, and a copy does not |

A copy whose original is gone may be a move to another disk or an artifact of a CI job, so `verify` and
`--continue-from` accept it if [a counter](bug-restored-copy-without-a-counter.md) shows that it is current. `clean` does not, because deleting cannot be undone. Two such copies on
different machines cannot see each other; only a record in the store would catch that.

A continuation holds the earlier directory's lock from its verification until it has retired that
directory. Retiring it first would strand the run whenever a user deletes a stopped continuation.
