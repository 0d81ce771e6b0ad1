# Which directory owns a run's files

`clean` deleted the store's files for any directory with a `run.json`: a copy, `verify/`, an unpacked
bundle, or a continuation that had not begun. Two continuations of one run both started, and reported
each other's writes.

| Option | Result |
|---|---|
| Record the path | Refuses a renamed directory, and accepts an old copy that is restored in place |
| An owner record in the store | Rejected at first: it seemed to need a new call in every adapter |
| Record the directory's inode | Chosen. A rename keeps it, and a copy does not |

A copy whose original is gone may be a move to another disk or an artifact of a CI job. The inode cannot say whether it is
current. [A counter](bugs/restored-copy-without-a-counter.md) in the user's state directory did, but only on one machine: in a new
container, `clean --moved` of an old artifact deleted the continuation's files. The owner record replaces that counter.

## The owner record

The first table was wrong about its cost: no adapter needs a new call.

| Option | Result |
|---|---|
| A file of its own | Rejected. The documented adapter creates exactly `file_count + 1` files, and its client opens only existing ones |
| New methods of `Target` | Rejected. Existing plugins would stay unprotected |
| A stamp in two blocks of the probe file | Chosen. Every session can write it, a stamp proves its run and address, and the probe file's audit already accepts any probe stamp there |
| A generation number as its content | Rejected. Two copies that each go on reach the same number. A random token of 39 bits tells them apart |
| Write it from a step of the coordinator | Rejected. `clean` has no coordinator, and a refusal would come after the nodes have started |
| Write it every 2 s during the load | Not built. Writes without history would meet the faults, and a crash would still leave a gap |
| The store, also on a cluster | Not built. The coordinator's machine has no route to it, and a store that stamphunt runs is down between runs. Every copy of a cluster run's directory works through one etcd, so the token is there |

A command saves the new token in its directory as pending, writes the blocks in turn, reads them back, and then marks the token
as confirmed. After a crash at any of these steps, the store holds only tokens that the directory knows, and at most one torn block,
which the audit skips. `tests/deployment/test_owner_record.py` crashes at each of the 12 steps of a run's two writes.

An unknown token proves that a directory is outdated. A missing or damaged record proves nothing, and neither does an older token,
because a store can lose a write. A copy is then refused. The original is not: it must report a store that has lost everything,
and resume while its own fault keeps the store down. A corrupt block is not overwritten, because it is a finding.

**Cost.** Four block writes per run, after which a hung store delays the exit by at most 10 s. The two synced files every 2 s are gone.

**What failed.** The first version read the record before `verify`. On a store whose reads repair a file, four tests of
`test_pending_verification.py` then passed with a corrupt copy of the probe file. A local verification only reads, so it now checks the record
afterwards. That refusal takes as long as the verification. Discarding the refused result was a wrong pass: the read-back had repaired
the store, and the retry, with `--moved` or a readable record, found nothing. So a failed result is kept aside until a check succeeds,
and the refusal that needs no store comes first. For the same reason, a run
that ends as `pending` writes no last token, and leaves its commit marks.

**Limits.**

- A snapshot from during a run that then crashed has the current token. Only the commit marks of that machine expose it, so elsewhere it is [refused](#copies-of-a-crashed-run).
- A stop and a resume must use the record before the probe file's copies are compared. A store that repairs on a read can then hide a wrong copy of that file.
- A copy's verification first reads the tokens from the replicas, which repairs nothing. If none can be read, an outdated copy is still
  refused only after its read-back.
- A volume that is rolled back counts as the original. It is accepted if the record is damaged too, or was removed by `clean`.
- Two directories that write their tokens within the same milliseconds can both go on, because a session has no compare-and-swap.
- A directory and etcd that are restored together agree with each other. So each node records the last continuation that it ran, and
  all are asked before `clean` deletes anything. Refusing any restored etcd would also have stopped the current directory's `clean`.
- The inode stays, because only it tells a current copy from its original. The counters of 2d096e4 are still read.

**Replaced tests.** Three tests of `test_missing_state_directory.py` expected "pass --moved" for any copy in a new container. An outdated
one is now refused as such, a current one is accepted, and the campaign's test removes the record to keep its case.
`test_restored_snapshot_of_a_crashed_run_causes_no_finding` removed the commit marks and expected the counter to refuse the
snapshot. It now checks the refusal with the marks, also under `--moved`, and the one without them.

## Copies of a crashed run

`--moved` accepted a copy from during a run on another machine. If the run had gone on before its crash, `finish` reported its later writes.
A copy from after the crash has the same files as one from just before it, so the user cannot know either.

| Option | Result |
|---|---|
| Search the store for stamps that the journal lacks | Not built. A later truncation or fault leaves no such stamp, and looks like a defect |
| Write a token every few seconds | Not built. It only shortens the gap |
| Accept a `pass`, and withdraw findings afterwards | Not built. The hook, the status and the saved history have shown them by then |
| Refuse a copy without a verdict file, a last token or commit marks, also with `--moved` | Chosen. `clean` needs no history, and still works |

**Cost.** A crashed local run needs its original directory, or its machine's state directory. A cluster's journal is not in the directory.

## Continuations

A continuation holds the earlier directory's lock from its verification until it has retired that
directory. Retiring it first would strand the run whenever a user deletes a stopped continuation.
