# A run that outlives the coordinator's machine

## Problem

The coordinator ran only beside the output directory. With that disk lost, `run --resume` and `finish` exited with 2, although etcd
and the journal were intact, and `status` still showed a running load. Nothing fenced a coordinator either: both
`StoredValue` and the timeline retry a failed compare-and-swap, so the last writer won.

## Where the coordinator runs

| Option | Result |
|---|---|
| Only on the history nodes, with `run` as a pure client | Not built. `verify`, the logs and faults with `role = "coordinator"` would all have moved, and at 400 servers the coordinator would always share a history node's cores |
| Beside the output directory, with standbys, and a deposed `run` follows the successor | Not built. It needs a second mode of `run`, which mirrors every file while it changes |
| Beside the output directory, with standbys, and `coordinator-0` takes the lease whenever it starts | Chosen. A live `run` always coordinates, so a wrong timeout costs two takeovers and changes nothing else |

`--detach` forks the same process, so `status`, `finish` and `update` of the directory need nothing new. The released manual says that
SIGTERM stops a run, and campaigns rely on that, so only a detached run survives it. SIGHUP no longer stops a cluster's run.

## Terms

A field in each fault order and control reply would have left the journal, the probes and every later method unfenced. The term is in the
connection's first frame instead, where a field was unused, and one check covers all requests. Its remainder names the holder, so a
client host finds the coordinator in its agent's file, without polling etcd. That also moves the hosts away from a coordinator that
still answers them but has lost etcd. It cannot step down by itself, because the load must go on during an outage of etcd.

The lease lasts 8 s, as long as clients go on without a control reply. etcd's own leases were not used: they say nothing about a
transaction that is already under way, so the comparison of a key's version is needed anyway. The renewal has a thread, because
a step that blocks the event loop for 8 s would also depose each successor.

## Result files

The faults are in the journal only as intervals, without the settings that `replay.toml` needs. All result files therefore go to etcd,
in compressed chunks under one manifest, which also commits the verdict. Only changed chunks are sent. Their size in a 72-hour run was not measured.

## Repeated audit work

A successor repeated the audit of scripted files, the closing probes and the last comparison. It also lost the last second of the first
audit's cursors, because the task that saves them was cancelled without a last write. Saving the last comparison's cursors alone would be wrong:
a repeated read-back or probe can damage a replica that those cursors count as compared. So `ClosingProgress` skips all finished steps or none.

Two traps: the audit for late writes depends on when the last comparison *began*, so that time is saved too. And no later pass follows the last
comparison, so its records have a digest of their locations.

At first it applied only without findings, on the guess that the manifest of waived damage needs each audit to be repeated. It does not: rows are
journaled with their stage before a cursor passes them. Only the reported scripts and the digests of their copies were in memory alone, and
are now saved too (`test_crash_after_a_finding_repeats_no_read`). The last comparison of scripted files has no cursors, so it starts again.
An unfinished audit of scripted files starts again.

## Measurements

These are single runs on a loaded machine: 13 network namespaces, an independently recorded store, 150 block writes/s and a heal window of 11.5 s.
The first machine lost its link, its processes and its directory, and `attach` got the verdict.

| Lost during | Verdict | Seconds until `attach` had exited |
|---|---|---|
| `CREATE_FILES`, `PREFILL`, `LOAD` | `pass` | 47, 43, 60 |
| `DRAIN`, `HEAL`, `AUDIT` | `pass` | 31, 30, 20 |
| `PROBE`, `JUDGE_PROBES` | `pass` | 18, 15 |
| `WRITE_VERDICT`, `ARCHIVE` | `pass` | 17, 14 |
| `LOAD` with a lost heal, `AUDIT` with a torn write | `fail` | 58, 15 |

The store received no write for 0.9 to 6.4 s. After `WRITE_VERDICT`, the successor read 5 MB of replicas, where a whole run reads 370 MB.
In the simulation, 64 runs with crashes in the closing steps gave 34 right passes and 30 right failures.

## What failed first

- A successor waited 10 s in `CONTACT_MACHINES` for the history node whose lease it had just taken, and the load stood still for 11.3 and 14.0 s.
  Without that wait, the loss of the first machine and then of the standby's stopped it for at most 5.3 s.
- `clean --discard-history` of the first directory deleted a run that a standby coordinated, because a run with the same ID did not count as busy.
- A heal that was 5.5 s late gave `inconclusive`, when its fault ended during the takeover. The successor had no earlier sample of the reference clock, so the end was
  uncertain by the whole outage. Extrapolating backwards would assume that no clock froze meanwhile. Standbys now take samples while they wait, and the same case gives `late_heal`.
