# Campaigns on real stores

The goal was that the example campaigns catch 12 of 15 model-written regressions in MooseFS 3.0.117 and
GlusterFS 10.3, in 15 minutes each. **It was missed: one campaign caught 3, and a second 5.** b78b5ee caught 3 of 14.

## Method

Each build had its own virtual machine with three cores. Each regression's site logs when it takes effect.
Three unchanged builds per store ran beside them, and Debian's packages for 30 minutes. The first campaign had
the default options. The second had `--seeds 11-99 --repetitions 0`, and the last three fixes below. Seven
second campaigns were ended during their last run, among them two that had already caught their regression,
and that of `short_write_ignored`. The comparison is by kinds and counts of findings, model-labelled, and no
statistical test: two or three runs are too few for `--baseline`. No campaign was tuned to a regression.

| Regression | Site hits | Result | Direct script: wrong for a client |
|---|---|---|---|
| MooseFS `no_version_increase` | 544, 12 | **Caught twice**: 471 and 341 stale reads; unchanged at most 2 | |
| `replicator_skips_last_block` | 3,144, 253 | **Caught twice**: 116 and 128 `missing_replica`; unchanged at most 1 | |
| `no_cache_invalidation` | 33,556, 13,408 | **Caught twice**: 345 and 140 stale reads | |
| `write_error_ignored` | 147, 238 | 9 mismatches after full disks, and 1 truncated copy. Suggestive, but a build whose site was not hit had mismatches too | Not tried |
| `truncate_keeps_cache` | 42, 32 | No unwaived finding | Yes |
| `replica_of_locked_chunk` | 0, 0 | Never took effect | Not tried |
| `repeated_version_rollback` | 0, 0 | Never took effect; an unchanged build reached the site once | Not tried |
| GlusterFS `fsync_is_noop` | 45,497, 50,765 | **Caught once**: 71 `wrong_size` and 17 missing scripted files; unchanged at most 4 and 1 | 24 of 24 files |
| `short_write_ignored` | 0, 1 | **Caught once**: 1 `torn_block`, which no unchanged run had | 0 of 24, with a file size limit |
| `heal_without_fsync` | 158, 199 | 19 mismatches of scripted files in one run; unchanged at most 2. Suggestive | 12 of 24 |
| `heal_without_truncate` | 14, 6 | Like the unchanged store | 24 of 24 |
| `heal_write_error_ignored` | 11, 61 | Like the store's own defects with full bricks | 12 of 24 |
| `read_without_refresh` | over 560, 652 | Like the unchanged store | 7 of 24, without the heal daemon |
| `no_overlap_check` | 115, 109 | Like the unchanged store | No: 2,000 rounds of overlapping writes left equal copies |
| `no_post_op_quorum` | 53, 9 | Like the unchanged store | Not tried |

The direct GlusterFS scripts used `cluster.choose-local off`, so that reads reach all bricks. Each gave 0 of 24
on the unchanged build.

## Why so few

- A run has a median of 4 fault sequences on GlusterFS and 5 on MooseFS, and 15 minutes hold two or three
  runs. A replica set gets its next sequence only once it is verified, and these stores heal slowly.
- Three cores were too few: GlusterFS got about half of its block load, and had late heals in most runs.
- The unchanged GlusterFS failed 17 of 22 runs, so a few more findings prove nothing.
- A power loss in the first second of the load finds almost no synced file to lose.

More replica sets on more cores should help most. That was not tried.

## What the campaigns found in stamphunt

| Defect | Change |
|---|---|
| False `unreadable_block` on all three bricks, in 2 runs. After `fallocate` extends a file, XFS keeps a delayed allocation beyond its end, and a direct read that reaches it fails with EIO | Direct reads end at the file's last page |
| A late reply to the last step of a script made the judges raise `IndexError` at every attempt, on 3 of 24 machines | It is counted like any late reply |
| Waived stale reads of scripted files left most MooseFS runs `inconclusive`, as they could be lost writes | The example's `lost_write` waiver covers reads too. Its pattern does not match the audit of a replica |
| With a lost chunk, the read-back hung for over 13 minutes after the verdict was `fail` | A read that hangs for 30 s in a failed run ends the read-back |

For the last one, stopping as soon as the store lists an extent as lost was rejected: it drops a read-back that
may be quick, and misses stores that list nothing. Such audits now took up to about 6 minutes;
two of four spent most of that waiting for a placement query. Other audits are still slow: 9 and 17 minutes on builds
that keep spreading damage, and 14 minutes to `pending` for one scripted file on which every call hung.

## Confirmations without stamphunt

| Finding | Result |
|---|---|
| MooseFS loses a chunk when its servers are killed | 2 of 8 files, at the first try |
| GlusterFS loses writes after a delayed link and a kill (7 of 12 runs of seed 1) | 5 to 13 writes, in 4 of 7 tries. With SIGSTOP in place of the packet rule, 0 of 3 |
| GlusterFS returns old names | 4 to 16 names in 3 of 3 tries with kills, and 3 with power losses. No try showed an old size |
| `ceph-fuse` keeps wrong bytes | 112 of 524 and 116 of 532 files, 25 s after the last write |
| CephFS ends a read early | Not confirmed: 0 of 21,815 reads, without faults |
| MooseFS has zeros in place of writes | Not confirmed: 0 of 3 tries, with kills only |
| CephFS ends a read early, in files that begin with a hole | Confirmed, 128 of 1,535 reads through the second mount |
| MooseFS has zeros, after a chunk had a fourth copy | Confirmed at the first try. With as many outdated copies as the goal and no current one, the master takes the version back by one. The next write gives two contents the same version |
| MooseFS's `stat` has an old size | Confirmed, without a race: a mount with an open writer reports the end of its own writes |
| GlusterFS's copies differ, or a file is absent | After partitions and power losses, in one of two tries each. The 10 differing files came with a self-heal daemon that GlusterFS reported as not running. No old size or old bytes in 759 files |
| GlusterFS heals late after link faults | Not confirmed. We suspected the locks of lost connections, but a partition of 12 s healed within 9 s with both default and short TCP timeouts on the bricks |

## Sequences per hour on MooseFS

The goal was 221 per hour, ten times b78b5ee's 2 in 325 s, with the heal window of 130 s. One run each, on
shared cores:

| Chunkservers | Files | `max_outage` | Load | Sequences | Whole run | Per hour | Planned writes acknowledged |
|---|---|---|---|---|---|---|---|
| 5 | 6 of 160 MiB | 10 s | 180 s | 4 to 6 | 335 s | 43 to 64 | |
| 5 | 24 of 4 MiB | 4 s | 180 s | 11 | 317 s | 125 | 57% |
| 15 | 24 of 4 MiB | 10 s | 180 s | 18 | 354 s | 183 | 27% |
| 15 | 24 of 4 MiB | 4 s | 180 s | 9 | 685 s, with a lost chunk | 47 | 16% |
| 9 (shipped) | drawn by the seed | drawn by the seed | 300 s | 21 | 1,346 s, with a hung file | 56 | 40,448 writes |

The last run's block audit ended after about 505 s, which would be 150 per hour. **The goal is missed.** These
gains come from the scenario, so b78b5ee would share some; that was not measured. The time goes to:

- The final heal window, and up to 65 s for hung calls to end.
- The master's loop over its chunks, which cannot be shorter than 60 s, and chunk locks of 120 s.
- Stalls of the whole load. `mfsmount` cannot set the thread limit of libfuse 3.14, which we take to be ten,
  so a few hung calls block a mount. More servers therefore trade writes for sequences, and nine was chosen.

The last point probably explains the audits that waited for a placement query: `mfsfileinfo` uses the mount
that the read-back had blocked. The audit now makes no further pass after it has stopped the read-back. A failed
run also waits at most two heal windows and a minute in total, which bounds the audits of spreading damage. A
scripted file on which every call hangs still takes 14 minutes to `pending`.

The example's `HDD_ERR_TOLERANCE_*` settings had no effect: the chunkserver reads `HDD_ERROR_TOLERANCE_*`.

## Stale reads around a brick's restart

The GlusterFS test with single kills and a rebalance every 5 s failed once with five stale reads. In the one that
was examined, the restarted brick still held the zeros that the client got. `examples/gluster/restart_read.py` shows
the same without stamphunt: in 11 of 12 tries, 3 to 853 reads missed an acknowledged write of the same process. So
the test expected too much of GlusterFS, and `kills.toml` now waives client reads that are stale after a kill.
Without the kills, the same script had no stale read in two tries.

## The example campaigns on unchanged stores

Each `campaign.toml` ran with `stamphunt campaign --budget 35m` on a virtual machine with three cores, or four
for CephFS. The load saturated them. MooseFS had five chunkservers and an earlier scenario. The runs used
development versions between commits b78b5ee and c620cae.

| Store | Time | Faults | Acknowledged block writes | Runs |
|---|---|---|---|---|
| GlusterFS | 32 min | 129 | 91,815 | All 7 fail, 6 of them with heals that took over 40 s |
| MooseFS | 30 min | 42 | 118,194 | 2 lose a chunk. 2 have only waived findings |
| CephFS | 32 min | 271 | 295,788 | 2 pass. 7 fail with wrong reads of scripted files |
