# Tests against stores that have races

GlusterFS, MooseFS and CephFS break their contracts now and then, so a test that demands `pass` fails by chance.
Repeating it would also hide our own intermittent errors.

| Attempt | Result |
|---|---|
| Avoid the triggers: one kill or pause at a time, one MooseFS mount, `finish` once the faults have happened | Kept. New races still appeared, such as a new brick that lacked writes after `add-brick` |
| A matcher for each confirmed MooseFS defect | Every change of the scripts gave a new variant. It failed in 5 of 8 runs once |
| Waive the clients' findings, if they are rare | A rare false finding passed |
| Compare the bricks after the run, and watch absent copies in one phase | Covered two kinds on one store. A read-back heals the copies |
| **One oracle that confirms each finding, `tests/support/store_oracle/`** | Chosen |

## The oracle

`enter_store` starts it, and it imports nothing of stamphunt. Each finding, waived or not, must be confirmed, and the
verdict must be `pass` unless an unwaived one exists.

- **The clients' record.** A `sitecustomize` module logs each call on the mounts. A block's read is judged as that of a
  regular register. A script's changes are replayed, and a finding needs a wrong reply in its own respect: name, size or
  bytes. `strace` would have competed with `syscall_fault` for the servers that a run restarts, and a recording adapter
  would have replaced the one under test.
- **The disks.** A thread takes a digest of every block, with at most a fifth of a core. A copy must be wrong at the end,
  or have been wrong for a heal window on a running server. `mfschunktool` confirms a rejected chunk file.

It does not read CephFS's objects, later shards, or the history of scripted copies, so a finding there fails its test. It does not
see link faults or other servers' outages, so after those it accepts a report that comes early. It does not look for missed findings.

Known defects, one run of each example:

| Scenario | Findings | Confirmed at first |
|---|---|---|
| `cephfs/scripted-files`, 60 s | 19 | 19 |
| `moosefs/scripted-files`, 90 s | 11 | 11 |
| `gluster/scripted-files`, sharded, 30 s | 78 | 76 |
| `gluster/one-full-disk`, `replica-set-down`, `partition-and-crash`, `delay-and-kill` | 51 | 51 |
| `moosefs/power-loss` | 73 | 72 |

The three others, and one in a test on CephFS, were errors of the oracle, and are confirmed now. It let one read mix two
files that had the same name, allowed zeros after a truncation that extends, and ignored that a read orders two
overlapping writes. Of the 1,165 scripts of the first three runs, it flagged 2 without a finding. Both reads overlapped
or closely followed unsynced truncations. They were not examined further; stamphunt's bounds begin earlier, when the
writer requests the read.

A later gap: GlusterFS answered ENOENT to the first four `open` calls of a file's prefill, over 1 s after its creation.
The oracle counted only an ENOENT after a read or write, and had no record of the creation, which uses a file object.
It now records the creation's `fsync`, and counts an ENOENT after it.

## Replaced assertions

No workload, limit, seed or waiver has changed. "Confirmed" means the rule above.

| Test | Before | Now |
|---|---|---|
| `test_store_passes_generated_faults_while_it_rebalances` | `pass`; on GlusterFS also mismatches that are on the disks, and absent copies | Confirmed |
| `test_store_passes_the_faults_that_follow_from_its_description`, `test_changed_byte_is_located`, both undamaged runs of `test_second_run_continues_after_a_restart_and_a_replaced_brick` | `pass` | Confirmed |
| `test_gluster_passes_and_its_new_brick_is_verified` | The findings equal the differing blocks; `pass` with `replace-brick` | Confirmed, and each differing block is reported |
| `test_moosefs_without_any_chunk_fails_a_client_only_run` | `fail` | `fail`, and confirmed |
| `test_healthy_store_passes`, `test_verdict_on_cephfs_agrees_with_an_independent_reader` | `pass` with waivers, rare findings, no wrong copy; on CephFS only scripted files | Confirmed, and rare. A client's finding blames no copy |
| `test_basic_operations_on_moosefs_show_only_its_confirmed_defects` | `pass`, and a matcher per defect | Confirmed, and rare |
| `test_gluster_corrupts_sizes_only_with_shards` | `fail` with shards, else `pass` | Confirmed. An excess size is still required with shards, and forbidden without |
| `test_gluster_tutorial.py`, the healthy step | `pass`, no finding | Confirmed |
| Its lost heal and erased markers | All findings are the differing blocks of brick 0; none within the window | That holds for the audit's findings. All are confirmed |
| Its full bricks | Only `refused_write_applied` | At least one, and no other kind from the audit. All are confirmed |
| The first runs of `test_gluster_absent_files.py`, `test_gluster_shard_*.py`, `test_changed_file_layout.py` (also its continuation and `verify`) and `test_osd_that_is_down_and_out_needs_no_storage` | Exit code 0 | Confirmed |
| `run_scripts`, and the first runs of `test_moosefs_outdated_version.py` and `test_moosefs_chunk_format.py` | Exit code 0 or 1 | Confirmed |

`test_rebalancing.py` uses the reference store, and is unchanged.

## An unexplained failure

The `add-brick` failure is not explained. Two files each lacked writes on one new brick. Those were issued
0.5 and 2 s after the rebalance had ended, and direct reads found the old stamps over 20 s later, so the
evidence points to the store. It did not recur in four runs with four times the load, nor in 12,290 writes
without stamphunt across nine migrations.
