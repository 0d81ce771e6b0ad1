# An independent check of the promises

## Problem

The checker's own tests share its reading of the protocol. A history that lacks a record, or orders
two records wrongly, can still give `pass`. `tests/independent/` was written from the requirements,
the manual and the adapter protocol, by a model that did not write or read the implementation.

## Design

| Option | Decision |
|---|---|
| Wrap the reference adapter, and log each request and reply | Used. It has real server faults and confirmed fences, but cannot see what the store receives |
| A three-directory store inside each client process | Rejected without a trial: a killed client would leave the replicas unequal |
| A three-directory store in the test process, behind a Unix socket | Used. No fault touches its log, it confirms no fences, and it misbehaves on demand |

Both adapters log with CLOCK_MONOTONIC: a request before the store gets it, a reply before the
checker gets it. The oracle imports nothing from stamphunt. After an injected defect the store
refuses writes to that block, which is legal and keeps the evidence, so the findings must be on
exactly the injected blocks.

A lost intent is hidden while its client lives, because the client resends it. Two tests therefore
kill the clients with the journal: a power loss of all history nodes and client hosts, and SIGSTOP
of all journals followed by SIGKILL of the whole run.

## Promises

| Promise | Check | Result |
|---|---|---|
| An intent is durable before its write is issued | Every request of a client, and every write that the store received, has an `invoke` | Held |
| No confirmed record is lost | The same; also a closed session has every timely outcome, and a killed one lacks only its last ones per file | Held |
| Outcomes and read values are the store's | Each `ok`, and each write's `fail`, equals the logged reply; the verdict's counts equal the export's | Held |
| Journal order implies real-time order | Per block, for every end that precedes a begin | Held |
| A fenced write cannot land | The reference store confirmed the fence; the directory store received the write before any later operation began | Held |
| No stamp is reused | Stamps and writer IDs are unique across restarts | Held |
| A correct store gives no finding | `pass`, and the oracle accepts every read and every stored replica | Held |
| `pass` needs a read-back and a heal window | Logged reads after each block's last acknowledgement; exit time | Held |
| `pending` inside the heal window | A lagging replica that is healed (`pass`), not healed (`fail` on exactly the differing blocks), or never returns (`pending`) | Held |
| Loss, corruption, third content and applied refusals are reported | Nine single defects, followed by a kill of the journals, judges, coordinator, relays or whole run, or during a pause of all judges | Held |
| A finding names file, block, stamp, bytes and replicas | Compared with the injection, byte for byte | Held |
| Every replica matches | A flipped bit in a cold block; short, long and linked files | Defects 1 and 2 |
| `--resume` continues after everything was killed | SIGKILL under load and during faults | Defect 3 |
| A scheduled fault is never skipped | Every planned event is `confirmed` | Defect 4 |

`test_oracle_sensitivity.py` falsifies one item of a real run for each check, such as a deleted
`invoke` line, and requires the check to fail.

## Defects found

1. A replica with 7,000 bytes of garbage after the end of the file passed. It now fails.
2. A replica file that was a symbolic or hard link to another replica passed. It now fails.
3. `--resume` hung, and ignored SIGTERM, if the run was killed during a client host's fault. The
   agent undid the fault before the metadata store was up. Campaign seed 103 found it. Fixed.
4. A run that was killed between a fault's event and its application skipped that fault, and passed
   without a warning. Seen once, with seed 104; it depends on timing. A warning was added, which
   seed 413 later produced.

## Campaign

`python -m tests.independent.campaign DIR FIRST LAST` draws up to 12 overlapping faults over all
actions and roles for a 14 s load, and kills and resumes 40% of the runs. The machine was shared,
with a load average of 25 to over 250 on 32 cores, and the source changed during the campaign.

Of 68 runs, 59 met every check: 30 on the reference store, 15 on the correct directory store and 14
with injected defects, with 831 fault events and 899,197 block operations. The other nine:

| Runs | Cause |
|---|---|
| 2 | Defects 3 and 4 |
| 3 | A source file was being edited, and did not import or run |
| 2 | `inconclusive`: most reads timed out, during the peak of the machine's load |
| 2 | `inconclusive`: no server fault hit a write. The campaign now schedules one first |

No run had a false finding. The seeds of those nine were run again, and met every check. A kept run
directory takes about 300 MB; keeping too many helped fill the shared disk once.

## Mistakes that a vendor could make

Each was tried once or twice, outside the suite.

| Case | Verdict |
|---|---|
| No load; every write refused; every write unknown | `inconclusive` |
| All history disks wiped, or all rolled back | `inconclusive`, with no finding |
| Two history disks wiped; one rolled back | `pass` |
| A replica directory removed; a block that every read fails on | `pending` |
| Replica directories that are links to one directory | Exit code 2 |
| A replica that always lags 2.3 s under a 3 s heal window; writes that hang for up to 9 s; unknown writes that land inside their window | `pass` |
| An unknown write on one replica; a lost write with a late acknowledgement; an applied write with a late refusal; a write after its fence; a sector of another run; one byte in a hole at 40 GiB | `fail`, with the right kind |
| A waiver of `stale_read`, then a real loss on that block | `fail` |
| The nine defects under `regular` and with 64 KiB blocks, and eight with 512 B blocks | Exact findings |
| `read_fraction = 1` without a prefill; `posix` with the mount as its only replica directory | `pass`, without a warning, although nothing was written or there is one copy |

## Wrong guesses

- The oracle first required an `ok` for every successful read. A repetition of a reported invalid
  read is exported as `info`, as `docs/histories.md` says. Only that case is now accepted.
- A client host that stays paused seemed to block the read-back. That needed
  `audit.final_timeout = "8s"`; with the default the other host takes over.

## Not checked

- Clock steps, separate physical machines and the full scale.
- Loss of a device cache. The suite's power losses are emulated; every eighth campaign seed uses
  real file systems, and then the oracle does not read the stored replicas.
- The prefill's intents, order between different blocks, and `reverted_write`.
- A wrong read whose client is killed before it journals the result. No record of it can exist.

At the time the manual lacked the probe file's index (`file_count`), the fields of `Placement` and `Contract`,
`Layout`, and that a client's session ID is its writer. They came from introspection and trial. The
payload function is not documented, so the oracle compares payloads by checksum.

## Repetition after the last fixes

Another model, which wrote neither the code nor the tests, repeated the check in a fresh clone of
commit b26c992, as root, on 8 cores of a shared machine. Seeds 7001 to 7008 ran at 942cf65, which has
the same `src/` and `tests/`. No run failed, and none was repeated.

| Check | Result |
|---|---|
| `pytest tests/independent -n 4` | 25 passed, none skipped |
| Campaign, seeds 7001 to 7024 | 24 of 24 met every check, with 357 fault events and 426,081 block operations |
| Of those | 12 on the reference store (3 with real file systems), 6 on the correct directory store, 6 with injected defects |
| `make run`; the default run after `pip install` from a git URL | `pass`; 78 s with installation and compilation, and 45 s with compilation, on 4 cores |
| `--bug lost_heal`, then `explain`, `status`, `check`, `export`, `decode` and `verify` | `fail` with 70 findings; each command worked as documented |
| The five steps of the GlusterFS tutorial | Each had its expected verdict |

Nothing in `docs/promises.md` was seen broken. Defect 4's warning was not retested. The example in
`docs/clusters.md` was refused, because it ran `nightly`, with four history nodes, on three machines.
It now runs `quick`.

### Review of changed fault tests

| Change | Was the test wrong? | Is the replacement as strict? |
|---|---|---|
| ab47ec1: the relay test waits for stalled records, not appends | Yes. With the event loop blocked for 0.4 to 1.6 s, the old condition timed out on correct code in 3 of 3 runs, and the new one passed | Yes. It can stop the relays with fewer stalled appends, but both forms detected four mutations of the client's resend (skip the first, only the first, only the last, reversed) in 12 of 12 runs |
| ab47ec1: the power-loss schedule also kills a server | Yes. Its server faults began with the clients' power loss, and counted only 13 to 29 block writes at their edges. With none, `inconclusive` is correct. That failure was not reproduced in two runs | Yes. Every fault and assertion remains, and the added kill counted 586 block writes |
| b26c992: the bug-free campaign gives every replica group a chunk | Yes. Seed 122 stored data on servers 0 to 2, and its faults hit 3, 5, 7 and 8. The old form is `inconclusive` with no finding, and the new one passes | Yes. Only `file_count` changes, upward, in 52 of seeds 1 to 300, and `pass` is still required. The campaign no longer has servers that store nothing |

## Clusters

The checks above ran only on one machine, with SQLite, and with faults that stamphunt injects and
therefore knows of. A third model, which did not read `src/`, extended them to clusters.

| Option | Decision |
|---|---|
| Nodes on loopback addresses | Rejected without a trial: loopback connections skip TLS, and a link cannot be cut |
| One network namespace per machine, under `stamphunt launch` | Rejected: the launcher restarts a node at once, before its disk can be replaced |
| The same, and the harness starts each `stamphunt node` | Used: 3 history nodes, 2 client hosts, 3 server machines, 3 etcd members, TLS |

`cluster_harness.py` kills, pauses, cuts off, powers off, wipes and rolls back whole machines, and
kills and pauses etcd members and the coordinator. The run is not told. The record and the oracle
are those of the local runs.

```sh
pytest tests/independent -n 2                            # 28 tests; 6 minutes on 4 shared cores
python -m tests.independent.campaign DIR 1 12 --cluster  # about a minute per seed; root and etcd
```

The source changed during the campaign, from f58adba to 8dea670.

| Runs | Result |
|---|---|
| Cluster seeds 1 to 34: 17 on the reference store, 9 on the correct directory store, 8 with defects | 33 met every check. Seed 7 failed through an error in the harness |
| Local seeds 104 to 119 | 14 met every check. Seeds 108 and 116 failed through a setting of the campaign |

- Seed 7: the harness required a state of `wrong` or `correct` for a replica whose machine was down.
  `unreachable` is documented, and is now accepted for a machine that had an outage.
- Seeds 108 and 116: every eighth seed then offered 5,000 block writes/s to one shard, because 700 never
  filled a journal chunk. On 4 shared cores that overloads the store. In the record of seed 108, two
  thirds of the reads failed or took over 1 s, so `inconclusive` was right. Those seeds then set
  `max_abandoned_read_fraction = 1`, which the [next check](#review-of-changed-tests-since-f58adba) undid.

All three met every check after these changes. No run had a false or a missing finding.

### Other promises, each tried once outside the suite

| Promise | Case | Result |
|---|---|---|
| Lost history cannot pass | All history disks wiped; all rolled back, with the clients killed | `inconclusive`, no finding |
| A history node may be lost for good | One off for 25 s, then a second wiped, then the third lost, with a client host paused for 30 s | `pass`, history equal to the record |
| etcd may lose its quorum | For 22 s, with a server killed meanwhile | The same |
| None; all of etcd's data is lost | All members wiped; the same during a recorded fault; all rolled back across a failover | `pass`; `pending`; `inconclusive`. No finding |
| A lost server is `pending` | Powered off, or paused, for good | Held |
| A heal window follows a server machine's outage | A power-off of 1 s; a pause of 2.5 s | Held; defect 5 |
| `status`, `explain`, `fault` and `verify` on a cluster | Also after a restart of all nodes with one history disk wiped, and after a later run | Held. After `verify`, `status CLUSTER` shows the verified run's own verdict |
| TLS and metrics | Each of 23 endpoints, with and without the certificate | Metrics only with it; `refused peer` in the logs |
| Hooks | Missing; failing; an undo that fails | Exit code 2; `inconclusive`; `pending` |
| Ctrl-C | During a fault, then `--resume` | Undone, no process left; `pass` |
| Counts are exact beyond the detailed findings | 12,288 wrong blocks | 12,288 counted, 9,000 in detail |
| `late_write` | An unknown write lands after `late_write_window` | Held |
| Waivers | `posix`: a waived `corrupt_block`, then a lost block | `pass`, then `fail`; the reason is escaped in the reports |
| `check DIR` of a damaged copy cannot pass | A changed or missing chunk, a missing shard or `verdict.json` | `inconclusive` |
| `check FILE` | 6,000 random block histories with large integers, escapes, and any key order and spacing | Exactly the stale reads |
| Bad input | 59 variants of a history and a scenario; 8 wrong cluster files | No misread. Two machines with one address and port are not refused when the file is read |
| Stored runs of f58adba | `--resume` of a killed run, and `check`, `export`, `explain`, `status` and `verify` | Exact findings; the same output as f58adba's commands |
| The GlusterFS tutorial | All five steps, at f58adba | Each had its expected verdict |

Defect 5: a server machine that was paused for 2.5 s left no event. A store that healed 5.5 s later,
inside its 6 s window, got 156 findings. `docs/clusters.md` promised a window after every outage. It
now states the limit, because a lower threshold would restart final audits on busy machines.

## Large runs, and the check before the release

A fourth model, which wrote none of the code, read the changes since f58adba and repeated the check
on 24 cores of a shared machine. The earlier runs wrote too few blocks to evict the judge's cache,
merge an index on a thread, or build the audit's windows.

| Option for a store with millions of blocks | Decision |
|---|---|
| The directory store, with its JSON record | Rejected without a trial: it needs a connection per request, and an object per operation |
| Three sparse copies in memory | Rejected without a trial: a write of a few blocks takes a page or two in each |
| One sparse copy, with three views per replica set, and a binary record | Used. A defect changes a view, so the files tell the expected content |

```sh
python -m tests.independent.large_run DIR 2 --defects   # 4 minutes, 6 GB of /dev/shm
```

A run kills, pauses, cuts off, fills and wipes history nodes, and is killed and resumed once. About
2,000 blocks from the first tenth of the load are damaged after half of it. The findings, `check DIR`,
`check FILE` of the export, every exported intent and outcome, and up to 24 answers of `explain` are
compared with the record. A deleted intent or outcome, a false outcome and a duplicate each failed it.

| Seed | History nodes, shards | Space | Block operations | Fault events | Result |
|---|---|---|---|---|---|
| 2 | 3, 2 | 16 GiB | 12.0 million | 19 | 1,408 findings, exact |
| 3 | 10, 10 | 1 PiB | 6.0 million | 40 | `pass` |
| 4 | 3, 1 | 4 GiB | 14.4 million | 24 | 922 findings, exact |
| 5: f58adba until the kill | 3, 1 | 8 GiB | 10.0 million | 16 | 1,269 findings, exact; `verify` found every stored defect |
| 6 | 8, 1 | 4 GiB | 12.0 million | 58 | `pass` |
| 7 | 12, 3 | 1 PiB | 9.9 million | 52 | 1,363 findings, exact |
| 8: f58adba to the end | 3, 2 | 16 GiB | 7.0 million | 12 | 1,428 findings, exact; `verify` likewise |
| 10 | 9, 3 | 1 PiB | 10.0 million | 40 | `pass` |
| 11 | 3, 1 | 16 GiB | 9.0 million | 15 | 1,417 findings, exact |

A defect in the read path is expected only if a client's read of that block is journaled. Seeds 4 and
6 had 29 and 24 million records in one shard, and merged runs of the operation index. Seeds 10 and 11
ran at 85e68c2, and the others at bd014c7, as did the short seeds 1 and 9 (16 history nodes).

| Other checks | Commit | Result |
|---|---|---|
| `pytest tests/independent -n 4` | bd014c7 | 29 passed |
| Local seeds 201 to 242 | bd014c7 | 41 met every check. Seed 228 is explained below |
| Cluster seeds 201 to 231 | bd014c7 | 31 met every check |
| `--high-rate`: local seeds 108, 116 and 301 to 304, cluster seeds 301 to 304 | bd014c7 | 10 met every check |
| Small runs of f58adba: finished, and killed under load on both stores | bd014c7 | `--resume` and `verify` were exact; `export`, `explain` and `status` printed what f58adba prints |
| 1,500 random histories: the judge of f58adba against this one with a tiny cache, queries, restores and threaded merges | bd014c7 | The same 40,138 events, counts and block states |
| `pytest tests/independent -n 4` | 85e68c2 | 28 passed and one failed; 29 passed once the check was corrected, as explained below |
| Local seeds 401 to 415 and 421 to 428 | 85e68c2 | 21 met every check. Seeds 408 and 413 are explained below |
| Cluster seeds 401 to 410 and 421 to 425 | 85e68c2 | 15 met every check |

No run had a false or a missing finding, or lost a record.

### Failures

- Seed 228 is `inconclusive`, and stays a failure of the campaign. Its faults cut off both client hosts
  or most servers for 11 of 14 s. The record has 2,916 timely reads of 9,477, which is the number that
  the run judged, and every other check held. f58adba is `inconclusive` on that seed too.
- Defect 6, from comparing those two records: after an outage the reference store's gateway shed
  operations of a healthy store, because the batch that spanned the outage entered its mean latency.
  After one 2 s partition, 242 to 2,423 of about 6,400 reads failed, against none at f58adba. That
  moves a run toward `inconclusive`. With 18f2643 no read failed in three runs.
- Clients exit without closing their sessions, so "a closed session has every timely outcome" had
  checked nothing. A client that no fault or kill hit must now have every outcome. The first form of
  that check took a killed client for a live one, because its fence is logged after the kill, and
  failed `test_resumed_run_keeps_its_history` and seed 408. Their kept records meet the corrected check.
- Seed 413 was killed between a partition's event and its confirmation. It passed with defect 4's
  warning, as `docs/faults.md` says. The campaign requires every fault to be confirmed, so it counts
  that as a failure. Every other check held.

### Review of changed tests since f58adba

| Change | As strict? |
|---|---|
| High-rate seeds with `max_abandoned_read_fraction = 1` | No: a run without a judged read could pass, and every eighth seed had lost its workload. The rate is now the option `--high-rate`, with the default limit |
| `unreachable` is accepted for a replica | Yes for every earlier test, because only cluster outages enable it. It is not limited to the time of the outage |
| `HistoryCluster` waits for its judges and freezes the garbage collector | Yes. A run does both, and no fault, limit or seed changed |
| `require_root` replaces a mark | Yes as root with namespaces. It also skips where `unshare` is refused |
| The assertion on `key_filter` is gone | The parameter is gone |
| All others | They add cases or assertions, or follow a rename |

## The check after the redesign of ordering

Operations are now ordered by measured times, results wait in spools, placement may move, and files
may grow and move. Another model, which had written none of that, repeated the check. It wrote its
stores and adapters from the manual and the adapter protocol. It then read the source to find causes,
and made some of the fixes below itself.

### Changes to the oracle

| Promise | Earlier check | Check now |
|---|---|---|
| An intent precedes its write | Every request has an `invoke` | Every write has one. Reads have no intents any more |
| No result is lost | A killed client may lack its last results in each file. Late replies are exempt | It may lack only those of its last callback, and no reply is exempt. The earlier rule remains where a fault destroys the spool |
| Every read is judged | It is in the export | The same, or `block_reads_judged` accounts for it, because the export omits the slow path |
| The closing probes change nothing | None | Each rewrite has the content that was just read |

| Changed test | Was it wrong? | Is the replacement as strict? |
|---|---|---|
| `max_error_fraction = 0.2` for the directory store | Yes. That store fails 3.5% of its writes on purpose, and the limit is new | Yes. There was no limit before |
| The heal window counts from the last write of a client | Yes. The closing probes write after the audit | Not by itself: any other session could have written anything. `find_unplanned_writes` closes that gap |
| `test_short_windows` accepted 97% of the stale reads | Only at 0.2 ms. Defect 6 below caused other misses | No. It requires 99% again. At 0.2 ms, that leaves out the reads within 10 µs of the acknowledgement, and 97% holds for all. Its minimum sample is 100 stale reads, because a loaded machine made too few of one kind |
| It accepts a finding on either of two overlapping writes | Yes. Two reads can be illegal only together | Yes |
| Two schedules end with one more server fault | Yes. A server fault near the loss of a client host no longer counts | Every earlier fault and assertion remains. Nobody else has reviewed this change |

### New stores

`tests/independent/stores/` has 24 correct stores and 51 defective ones. Each is a small subclass of
one store in memory, behind TCP. A defective store records where it broke its contract, and a finding
anywhere else is an error. The stores were written before any was run. On the first run, 65 of the 75
verdicts were right.

```sh
python -m tests.independent.stores.runs DIR --jobs 6   # 5 minutes on 8 cores
python -m tests.independent.windows DIR                # stale reads against true times
```

| | Defect | Shown by | Cause and fix |
|---|---|---|---|
| 5 | False findings after a client host came back with an old disk | 4 of 16 cluster seeds | An old spool called issued writes `not_issued`. Spools now have a revision outside the disk |
| 6 | 7 of 18 stale reads were missed at 0.2 ms, and 21 of 710 at 2 ms | `windows` | `ThreadedSession` read the clock tens of microseconds away from the call |
| 7 | False findings on a copy that moves away and back without a version | `BriefMoves` | One read between two queries was taken as proof. There are now up to 32. That makes the error unlikely, not impossible |
| 8 | `pass` with an extent, or all data files, read-only for good | Two stores | The closing probes wrote only the probe file. They now include data files and the blocks of failed writes |
| 9 | `pass` after the read-back damaged a replica | `LargeReadsDamageCopy` | Nothing was compared after it. Now a sample is; a second full pass would double the audit |
| 10 | `pass` for scripted files with too few copies, with diverged copies or no name after a failed step, or listed twice | Five stores | Each was an absent check |
| 11 | `lost_write` blamed stored bytes that were right | `ExposesRefusedWrites` | A read of a refused write made that write the expected content. It is now a `stale_read` that says so |
| 12 | `inconclusive` after a partition of a client host | A test | The host could not hear of its own fault, so its errors counted as outside faults |
| 13 | `inconclusive` after two simultaneous power losses | Seed 9210 | `umount` found the directory busy, probably through a forked child. It is retried |
| 14 | `inconclusive` because "4 of 4" writes outside faults failed | The test of random kills | Dense faults left one request to judge by. The limit now applies to at least 500 blocks |

The tenth wrong verdict was the store's own error: its one damaged range was overwritten. It now
damages 30 blocks.

### Wrong guesses

- The oracle first judged each read alone, and called up to 614 findings of a run false. All that were
  examined need two reads: they order overlapping writes in opposite ways, or one returns a write
  before a later write begins. Such a finding can name the read that was right, and says so.
- `VeryLateReplies` got `late_write` once its clients were killed. The findings were right: its calls
  outlast a `late_write_window` of 3 s. It now declares 10 s.
- Reads were missing from the export in three seeds. The verdict's count showed that all were judged.
- The export had 591 more failed writes than the verdict. They were the withdrawn plan of a dropped
  host, and none had been issued.

### Results

Stale reads that were not reported, on 8 cores, after the fix of defect 6. The runs have 1,000 block
writes/s, a `ThreadedSession`, and either stale reads or dropped writes. Every run gave `fail`.

| Window in ms | Stale reads | Missed | Reported | Worst run |
|---|---|---|---|---|
| 0.2 | 1,734 | 29 | 98.3% | 95.9% |
| 0.5 | 2,859 | 12 | 99.6% | 99.4% |
| 1 | 7,678 | 6 | 99.92% | 99.5% |
| 2 | 18,712 | 21 | 99.89% | 99.2% |
| 10 | 9,570 | 4 | 99.96% | 99.9% |
| 100 | 29,838 | 2 | 99.99% | 99.98% |

The goal of 99% is missed at 0.2 ms. In the one run whose gaps were listed, all seven missed reads
began within 5 µs of the acknowledgement, which is the cost of the Python calls around a timestamp.

| Runs | Result |
|---|---|
| The 75 stores, three seeds, after the fixes | 225 of 225 right. Some defects end as `pending` or `inconclusive` |
| The correct stores, two seeds, with faults of history nodes, client hosts and the coordinator | 46 of 48 passed. The other two are `VeryLateReplies` |
| 12 stores on 10 separate machines, with delay, loss, steps of the wall clocks, pauses of up to 13 s and kills | 33 of 33 right |
| Random faults on one machine | 88 of 96 met every check |
| Random outages of a cluster, before the fix of defect 5 | 9 of 16. Four show that defect, and three the oracle's error about the slow path |
| The same, after it | 36 of 40, and no false finding |

| Other random runs that missed a check | Cause |
|---|---|
| 4 | `inconclusive`: the faults left less than a quarter of the load |
| 3 | `inconclusive`: every server fault was near the loss of a client host |
| 1 | Defect 13 |
| 1 | `pass` with a warning of two faults that were never confirmed. The cause was not found |
| 1 | A right finding had only `unreachable` replicas, probably because no client host could answer the placement query |
| 1 | `inconclusive`: a client host was cut off for good just before the closing probes. They give up after 22 s, and a host counts as lost only after 30 s. Not fixed |
| 1 | `inconclusive`: a journal segment had two members. One was destroyed while the other restarted, and the shard did not recover. Not examined further |

Not checked: true times across separate machines, where the store's own record of its defects was
the oracle; a reboot; and the full scale.

## The check of the heal rule, before it decides verdicts

Another model, which had written none of the [heal rule](../docs/internals/heal-rule.md), read it and compared its results with a
store's own record. Other tests shared the machine, with a load average of 50 to 380 on 32 cores, which raises the unobserved shares.

**Method.** A cluster in network namespaces ran 60 s of load on a single-threaded store, which logs its faults, defects and repairs.
The heal window was 7.5 s with the cluster's margin. Every 7 to 12 s, one or two parts of the checker were killed, paused, cut off or
rebooted, for up to 30 s. Each saved run was replayed with a trace of the rule's results, whose times were mapped to the store's clock.
A late or lost heal is *proven* if the record has it 2.5 s past its deadline. Every seed was new.

| Commit | Correct runs | Within a limit of 1% | Unobserved `heals`, `sampled_writes` | Defective runs | Proven heals | The audit reports | The rule has `violated` |
|---|---|---|---|---|---|---|---|
| cc17c48 | 14 | 2 | 29%, 3.9% | 15 | 182 | 174 | 173 |
| c4f70c0 | 10 | 0 | 32%, 6.4% | 12 | 165 | 147 | 152 |
| c42e815 | 6 | 0 | 58%, 3.2% | 5 | 71 | 69 | 69 |

| Promise | Result |
|---|---|
| No false finding | Held in all 62 runs |
| Every write has an intent | Held for 2.04 million block writes |
| No forbidden read is missed | 650 of 651. The other write was refused 0.2 s before its host lost its disk, so the log has it as `unknown` |
| A correct store passes | 28 of 30. One was `pending` until `--resume`, after a scanner's pause of 29 s. One was `inconclusive`, because a kill was not confirmed when its machine's node process died |
| The rule violates nothing on correct data | Failed in two runs: defect 5. Both logs are right when c42e815 replays them, as are its own 11 runs |
| A breach is never `met` | Held for blocks, apart from that `unknown` write. At cc17c48, 3 were `superseded` and 4 had no result: defects 2 and 6 |
| An outage of the coordinator discards nothing | Not held: see the open points |
| `check` reproduces the accounts | Held in all 62, and in 28 runs of the reference store |

| | Defect | Shown by | State |
|---|---|---|---|
| 1 | A false violation: a fault was forgotten while a read still waited for one server's watermark | Review, then a log of a few records | Fixed in 97515e2 |
| 2 | A heal was `met` without a read at its deadline, after a refused write or with an open intent | The same | Fixed in 97515e2 |
| 3 | A heal was `met` although a block was wrong, if that block had had the same violation earlier | The same | Fixed in 97515e2 |
| 4 | One slow scanner made stored blocks `unobserved` that had been seen right | 34% of `quick`, and 15% of a GlusterFS run | Fixed in 97515e2 |
| 5 | A false violation: copies held a write whose begin was not ordered yet | 3 blocks of a correct store, 4 of a defective one | Fixed in dd6d972, which found it separately |
| 6 | A block with an unfenced write counted nowhere, however long its copies were torn | 4 blocks | It is `unfenced_write` since 97515e2 |

| Other runs, at cc17c48 and c4f70c0 | Result |
|---|---|
| `quick`, 12 without a bug | All pass, without a violation. The two on a quieter machine have nothing unobserved; under overload it is up to every heal |
| `quick`, 12 with `lost_heal`, `torn_write` or `stale_replica` | All fail. The first two bugs always have violations, and the third never has |
| Two of those 24, killed, resumed and verified | The same verdicts. `verify` leaves the accounts unchanged. The stop makes 11 and 13 heals `stalled` |
| The reference store on 15 to 36 servers, with windows of 35 to 60 s | 4 of 4 pass |
| The healthy MooseFS and GlusterFS examples, twice each | Nothing unobserved or violated |
| 9 runs of their examples with faults | Violations only in two MooseFS runs, which also have findings |
| The narrower excuse for failed calls | No correct store became `inconclusive` by it |

### Open points for the switch

- With faults of the checker, a limit of 1% fails 28 of 30 correct runs. One unobserved block makes its whole fault unobserved.
- An unplanned `unreachable` or `crash` of a server's machine is an obligation in `heals`, and the earliest bound of its end is its begin.
  If it outlasts the window, it can never be met.
- A partition of the coordinator opens such a fault on every server. In one run it superseded a planned heal and hid two late ones.
- While one history machine was cut off for 13 s, 1,852 blocks were not read in time. No stand-in was seen in the samples of them.
- A killed client's write has no fence during the load, so zeros and torn bytes in its block stay excused until the final audit.
- `missing_copies` counts blocks: one MooseFS chunk with two copies was 268 violations and one finding.
- From reading only: `HealState.heal_results` grows with every fault, and is in every checkpoint.

Not checked: the shedding of work in c8d3122, separate machines, and more than a few minutes of load.

## The check of change tokens, omitted holes and the smaller sample

A tester who had written none of them checked commits c203c08b to ab3eb7a9, on six cores of a busy machine.

**Method.** `RecordedRun` logged every call and reply, on `DirectoryStore` or on the reference store under generated faults. The oracle
compared that record with the export, and for a correct store with the reads and the stored copies. A script changed copies directly,
in the incremental audit once the store had seen their read-back. It did so in the load, in the heal window, in the first closing probe, or while
the run was killed. The kinds were a byte with its mtime restored, the same on all copies, a truncation, an extension, a rename, a swap,
a punched hole, an unlink, a new or an old mapping, and an emptied server. Each had its own file, which had to get a finding.

| Promise | Result |
|---|---|
| A verified copy that changes is read again | 262 of 264 files in 24 runs were reported, and no other file. The two misses are the defect below |
| A correct store passes | 14 of 14 local runs: with kills of each role, `update`, `finish`, `--resume`, rewritten copies, a wipe, a power loss and an external fault |
| A wipe in the verification has its server read again | With `lost_heal`: 226 findings, all on injected blocks |
| `duration` is fixed once a file is read-only | `update` exits with 2, and still changes the rate |
| `verify` and `--continue-from` read everything | Each found all 10 files that were damaged after a pass, and nothing in correct stores |
| Every write has an intent, and every reply its outcome | Held in each run that the oracle could read; it cannot read scripted files |
| Tokens work on real stores, and CephFS gets the full scan | GlusterFS and MooseFS reported an overwritten and a truncated copy. GlusterFS passed with 17 kills and pauses. CephFS had the basis `full` |
| Omitted holes hide nothing | A stray extent, a lost extent and a lost copy were reported on GlusterFS (2 TiB) and MooseFS (6 TiB), and the first two on CephFS (16 GiB) |
| Checker faults hide no breach | 14 cluster runs reported 500 of 506 proven violations, or 98.8%. All 15 runs with one proven breach failed. No false finding or missing intent in 1.1 million writes |
| Checker faults give the incremental audit no finding | 5 cluster runs of the reference store had none. Three were `inconclusive` for unobserved deadlines, each with a scanner paused for 7 to 12 s |
| `quick` passes, and fails with each bug | `lost_heal`, `torn_write` and `stale_replica` had 150, 18 and 18 findings, all on injected blocks |

The six misses are late heals. Four followed a kill of the node on the server's own machine, one a pause of its scanner, and one a
history node's reboot.

**Defect: a wrong `pass` on tmpfs.** A mapping sets ctime only at its first write after a page's writeback. On ext4, the scanner's
direct read causes that writeback, so the same damage was found. On tmpfs nothing does, and the preflight's proof passes if the store's
ordinary writes use `write`. Since 0148bd95, a file in memory has no token.

**A limit, now documented.** Of six shards planted on one brick in holes, only the one that a lookup finds was reported.

**Wrong guess.** The first runs of the full audit did not test tokens: the closing probes write to every file of up to 256. Later ones
damaged only files without a probe.

Not checked: separate machines, a reboot of a server, a step of its clock, XFS with an old mapping, and more than a minute of load.
