# What patching case by case fixed and cost

The corrections between commits b78b5ee and 2d096e4. Their number, and that of their costs, was the reason for [one rule](heal-rule.md).

## Corrected verdicts

These defects could pass, and are now findings:

- **Reads.** A flipped bit in a block with many failed writes. Stale and torn
  reads while the writer's host was silent. Wrong or late replies to the read-back, the size check, the preflight
  check and the closing probes. Under `regular`: corrupt bytes during a write, if their client died or had a full disk,
  and a failed write that clients read after the heal window and that changed after the load. ENOENT or a wrong size in the
  prefill or the closing probes.
  Stale reads of a client host that is cut off for up to 120 s. Content changes that a dropped host read, also if the block was written since. Corrupt bytes in a short
  read, or in its repetition. A stale short read whose repetition fails. The whole blocks of a short read whose client is killed during the remainder.
  A slow stale read that is open when the writer's dropped host returns. Under `regular`, a part of a write that is then refused.
  A client's wrong size of the file `probe`.
- **Checker failures.** A late heal after a judge's crash. A wrong read whose client died in the size check. Lost writes of a client
  host that returns after the audit.
- **Exports.** `check` of an export judges very late reads, and the calls of a client host that was silent.
- **Heals.** A heal deadline that falls after the end of the load, in a client host's outage or after a coordinator
  restart. A copy that the read-back, the GlusterFS placement query or the reference store's restart repaired before
  it was compared. Damage that returns after a late heal. Corrupt bytes that differ between two reads. A frozen copy
  of frequently written blocks. A late heal of a silent host's write, or with a long `audit.interval`, a stalled machine
  without that data, or a peer that keeps moving or whose scanner is down. Damage that a probe or a planned write overwrote during a relay's stall.
  A deadline during a judge's takeover or delay, a pause of the coordinator of up to 20 s, failed placement queries, or an outage of the first mount. A silent host's
  torn write that heals late. A steady rebuild after a wipe that ends late. Missed writes that heal late after `--resume`, or after a restart
  of both the coordinator and the judges.
  Copies that differ about an `unknown` write for a heal window after its fence. A late heal among more than `replica_count + 2` copies. One while the adapter answers `UNKNOWN_EXTENT`, during a
  placement outage that begins before the write or outlasts the load, or of a write during a judge's takeover.
- **Replicas.** Damage by the read-back, the closing probes, or a move or fault after the comparison. Damage in the
  file `probe`. An overlong shard, or a sharded file's wrong or absent size or shard size on one brick.
  That size, a lost directory or a lost empty file on one brick, for scripted files. Damage to `probe` that is
  intermittent, moves, or appears before `verify`. Damage in the heal window of a server that has only scripted files.
  Scripted copies, chunks or shards that are one inode. Under `linearizable`, a stored refused write that a read had returned. Wrong sizes on a mount beyond `client_count`,
  or on a live host with an open fault.
  Damage by an `unknown` write or scripted step that lands after the audit. A MooseFS chunk file with another version than the master's. Copies of a
  scripted file's shard, chunk or object that differ past the file's end.
- **Scripted files.** Corrupt bytes in the read-back, behind the client's cache, beyond the first extent, or from a host
  that returns late. A lost sync during an unrelated fault: only a crash of the file's own writer, servers or metadata
  service exempts it. Both names of a rename. A listed name that is not UTF-8, which discarded a batch of history.
  Files or names that are lost after their read-back, and a copy that is corrupt only in some reads.
  A wrong reply during a placement outage and an unrelated fault; the run is `pending` if the placement stays unknown.
- **Waivers.** A waiver must cover every observation of a finding. Its `action` covers neither other servers, nor a read
  from before the fault, nor damage that returns after a verification or its run's last comparison found it repaired. A continuation reports what its
  verification waived, and counts it for `max_count`.
  Of scripted files, an `action` covers only the wrong copies that the last complete audit found. Findings have `script.copy_digests` for that.

These runs could pass, and are now `inconclusive`:

- A call that the store never completes, or clients that are blocked outside faults, also across a crash of the relay
  or the client, and across `--resume` or a coordinator restart. That includes calls on scripted files.
- Too many errors that were excused by short or repeated stalls, a lost client host, a checker process's crash or other servers' faults. Failed
  reads of scripted files and EOPNOTSUPP count too, and steps during faults no longer dilute the limit.
  Errors in most of the few operations that dense faults leave outside their heal windows.
- Too many unchecked writes, syncs or reads. `accounting` counts them, `verdict.max_unchecked_fraction` limits them,
  and `exemptions` counts the other evidence that was skipped or excused.
- A read of invalid bytes during a write, if the bytes were lost.
- Machines that stall in turn, and so hold a heal window open. `max_stall_fraction` now limits the union of the stalls of the metadata machines
  and the `replica_count` others that stalled longest, so a cluster reaches it sooner.
- Faults that were applied only after the load, or whose hooks failed while SIGCHLD was ignored.
- Journal records of which every copy was destroyed, and `check` of a history with fewer operations than the run judged.
- A gate whose pending blocks have another cause than those of its baseline.

A run is now `pending` if a copy of the file `probe` cannot be audited, or if faults or late outcomes follow all ten
repetitions of the last comparison.

A correct store no longer gets findings from:

- Over 16 million calls of one client, a paused client host, or stalls in quick succession.
  Several outages of a server's machine that delay a heartbeat. A brick that is listed as a mount, which is now refused.
- A move away and back while the adapter answers `UNKNOWN_EXTENT`. A move without placement versions, or a shortage of copies that begins inside a heal window. In scripted files: moves,
  lazy replicas, stalls, or a reader that sees a step's failure before the writer does.
- An outage of a machine with a joined server or a metadata node. A coordinator restart while a new copy is filled.
  A copy that the store adds after an extent's first write. What an `unknown` write leaves on the replicas before its fence.
- A server's outage while the coordinator or etcd is down; an unnoticed reboot could also hide a loss.
  Overlapping `stamphunt fault` records. A hook that outlives stamphunt.
- The rollback of a refused write that a read had returned, under `linearizable`. That read is still reported, and its finding names the request.
- A restored backup of etcd or of the output directory, two continuations of one run, or a continuation with other
  mounts or with servers that joined earlier. A continuation's stricter `atomic_append` or `sync_reports_loss`, on earlier files.
- Wrong bytes from the disk of a judge's block index, a write that the store is still applying when its client is killed, or a
  block that the store returns in several short reads.
- A killed client's write, closing probe or scripted step that lands within `operation_timeout`. Stalls and short outages of a metadata node's machine.
  A coordinator's crash during a stall.
- A continuation that reads another copy of a scripted file with unchanged, waived damage.
- A scripted file that was deleted on a sharded GlusterFS volume, or created before sharding or a change of the CephFS layout.
- A cluster node that missed the end of a command and kept its scenario, which could also give a wrong `pass`.
- An unmounted replica disk, read-only files in `verify`, a changed GlusterFS shard size, ENOSPC on NFS, a plugin's
  ENOENT for its own file, or direct reads at the end of a replica on XFS.
- Random wipes after a `command`, or an emulated power loss in a copied or continued run. Both destroyed acknowledged data.

A correct store no longer ends `pending` or `inconclusive` for a periodic fault that divides the duration, legal
short writes, or an outage of etcd, the journal or a client host near the end of the run. `verify` judges a server
that is back from a fault which outlasted the run. A MooseFS chunkserver's other disks are read after one has failed.
Extents whose size is no multiple of 4096 bytes are audited.
Failures while another mount is paused count against `max_unchecked_fraction`, because it may hold locks.
The repetition of a mixed read is not aborted while a fault sequence keeps servers idle.
Failures that a client host counted before it learned of a planned fault are excused. `verify` and `--continue-from` reach a verdict
after a lost client machine has returned.

## Other fixes

- **Findings stay.** A `fail` survives a coordinator restart, a power loss, an interrupted `verify` or
  `--continue-from`, and a second `verify`. `check` repeats a failed continuation's findings. Many late violations no longer
  crash the coordinator.
- **Data stays.** `clean` deletes neither an unsaved history, nor another run's files, nor files under verification,
  and it fails if files remain.
  `finish` and `--resume` refuse a bundle or an incomplete copy. History that only two nodes held survives the loss of
  one and a restart of the other.
- **Runs go on.** `--resume` works after a power loss, and after a kill during `--continue-from`. `nohup` protects a
  run, and a blocked or closed terminal changes no verdict. A lost host's return no longer hangs the final audit. Large
  values are compressed for etcd. A campaign resumes interrupted runs, undoes their faults, and loses no seed on a full disk.
  `--resume` and `verify` use the cluster file's current addresses. `explain` answers during `minimize`. `check FILE` ignores
  every nemesis event. The preflight check keeps to `max_outstanding_requests`, and allows for moves.
  `stamphunt fault` accepts a server that has joined, once a placement query has named it.
- **Commands.** `--moved` makes a directory the original, so later copies of it, which could report false findings, are refused.
  `node` no longer hangs when it is stopped just after it has started an agent. `fault` refuses a cluster whose run has ended at once,
  and names the running run of a campaign.
- **Stopped runs.** A machine that was off when its run was stopped undoes that run's faults when it returns.
- **Retired OSDs.** A Ceph OSD that is down and out needs no hooks, is not started, and gets only faults that name it.
- **Checkpoints.** A judge that loses the race to publish a checkpoint deletes its blobs.
- **More set-ups work:** GlusterFS with `features.uss`, a renamed Ceph pool, a copy of a run in a campaign's directory,
  stores without `statfs` sizes, directory
  `fsync` or `SEEK_DATA`, a low limit of open files, and an output directory whose name is not UTF-8.
- **The reference store** heals in time on slow disks, on a tmpfs, with a slow move destination and after a large
  `corrupt_disk`. It heals a server that returns with an old copy of its disk.
  It survives long names, and a full disk in a continued run. On real disks, 70,000 files fit, and
  `slow_disk` may overlap `fill_disk`.
- **Reports** name faults that never started, uncompared replicas and a shortened load. A restart does not count
  crashes again, and counts are never negative. A finding blames the read path or a replica only with proof. `finish`
  rewrites outdated reports. `heal_times` leaves out the time for reporting late heals. A hook's output is limited to its last MiB.

## Costs

- The final audit compares every replica twice. With three copies, it reads 7 times the data in place of 4 times. It also
  waits for running moves, and with waived replica damage for up to two more heal windows.
- With `direct_io`, the read-back reads scripted files twice. A later fault repeats their read-back.
- A call that hangs delays the verdict by up to `operation_timeout` plus 20 s, or about 2 minutes on a scripted file.
  In the read-back, it does so by `audit.final_timeout`.
- On a store that moves data, one absent or zeroed copy gets a new heal window when `verify` or a coordinator starts.
- A run on the reference store ends up to 2 s later, so that its restart for `verify` copies no block.
- A damaged server whose data cannot be compared within its heal window is read for up to 256 MiB or about 10 s more. The first 8 MiB of that delay its verification.
- If the remainder of a short read takes over 50 ms, its first blocks count as two reads.
- A placement outage causes more direct reads of replicas, and can delay the last comparison by 300 s.
- The reference store makes up to 20 more metadata writes per second, and its servers need the metadata store to recover.
- Scripted files pause while etcd is down, so a long outage can give `inconclusive`. On a cluster, 3.5 s on each side
  of a coordinator's outage count as a fault for them, if another machine was out of contact too. To tell, each machine
  reads from etcd once a second.
- A scripted call that is past its timeout gives `inconclusive` if its process dies after the load.
- A tear or missing copy of a block with an unfenced write is reported only after the fence. The final audit may wait
  `late_write_window` and a heal window for that.
- While a client host is silent, its planned blocks are read, up to 2,000 per second and server.
- A `replica_mismatch` has `may_be_lost` if a replica was unreachable or moving, and no other is correct. A waiver for that
  kind alone then gives `inconclusive`.
- A run is `pending` if a machine that lists a `metadata` node never comes back.
- The coordinator saves the changes of the placement in etcd every 2 s.
- After a run has crashed within a heal window, a campaign on your store waits for the rest of that window.
- The `gluster` placement query makes one more call per brick.
- The coordinator syncs one small file per second, to recognize a restored etcd. A run on your store syncs another
  every 2 s, and a local one also after each journal commit, which at least doubles the journal's latency.
- While only two history nodes are usable, each journal commit also writes to the metadata store.
- Each etcd transaction is followed by a local `fdatasync` in `etcd-versions/`. Any change after a backup of etcd outdates that backup.
- If `late_write_window` outlasts the audit, or a closing probe's write fails, the run waits for that window and a heal window,
  and audits everything again. A killed client's fence comes `operation_timeout` later. Neither applies with `confirms_fences`.
  A failed or killed step of a scripted file can cause the same wait and audit.
- Failures on a fault's servers are excused for 1.5 s after its heal window.
- Stalls of a metadata node's machine extend every heal window, and count towards `max_stall_fraction`.
- If a client is killed near the end of the load or in a closing probe, the final audit waits up to `operation_timeout` longer.
  Diverged copies of a killed writer's scripted file get that much time too.
- With several mounts, each placement query first checks its mount.
- Up to 3 s of a stall during a coordinator's downtime extend the heal windows.
- With a plugin's `confirms_fences`, session IDs start at an offset of the run, below 2^22. Stamps in its export can exceed 2^53.
- The [assumption about clocks](../docs/internals/ordering.md#time-bounds) spans a client host's outage of up to 120 s.
