# Replies about scripted files: which faults excuse them, and their account

## The problem

A FUSE model of a store with three replicas freed a file at its `unlink`, although it was open. Under generated faults the run passed:
any fault or heal window on the file's servers excused `ENOENT` and `ESTALE` for an open file, and one always applied. The excused replies shared
the account `reads` with the blocks, so its limit of 10% could not trigger.

Two runs of 30 s had 29 such replies, of which 28 were excused. For 21 of those, no server was in a fault at the reply.

## Which fault reaches an open file

| Option | Result |
|---|---|
| Any fault or heal window of its servers | The old rule |
| A server's fault that lasted until 1 s before the open, or before an unsynced step | Chosen. Five seeds gave 6, 9, 0, 4 and 1 findings. In the seed without any, all three replies came while a server was down |
| The same for the writer's host, the metadata service and commands | Rejected by reasoning. A mount can open a cached file before it learns that its session has expired, and a rebalance goes on after its command |
| Only a fault of all holders | Rejected by reasoning. A file that was opened while one replica was down can lose its quorum with one more |

The observation has the time of the open. One without it, from an older log, is judged by the old rule.

## What an excused reply counts as

The first design counted every excused reply as unobserved. GlusterFS, with two replica sets and 100 s of generated faults, then had 314 of 4,647, or 6.8%,
and could never pass. 303 were listings while all three bricks of one set were in a fault. No store can answer without a copy, and the contract permits the omission,
so such a reply is superseded. One replica's fault, or a heal window, is something that a replicated store should hide, so those replies stay unobserved and limited.
So do those during a mere loss of contact, which does not prove that a server was down.

| Store | Met | Superseded | Unobserved |
|---|---|---|---|
| The reference store, `randomized`, six seeds | 9,562 | 0 | 0 |
| GlusterFS, 100 s of generated faults. It passed, with 105 replies that its waiver for `ENOENT` covers | 3,714 | 303 | 3 |
| MooseFS, 70 s of listed kills and pauses. It passed | 4,828 | 0 | 1 |

Two runs of MooseFS under generated faults, on a saturated machine, stopped serving within 10 s. They had few replies and no excused one.

Those runs counted a wrong listing once for each of up to eight scripts, and a legal one once. One excused listing then made 7 of 198 replies unobserved
in `test_fault_of_the_final_audit_excuses_the_listing`. An excused listing now counts once.

## Where the file was

With a placement table, the writer locates the files after a suspect reply. Waiting for that before spooling the reply would lose it in a kill, so the
servers are added only if the batch has not left. `check` uses them too.

An `ExtentTarget` gets no such query. A store that moves an extent off a faulty server during a call gives the same location afterwards as one that never used that server.
At 400 servers, a wrong reply of such a store is therefore a finding only while no data server has a fault. Otherwise it is counted, and passes below the limit.

A log deferred 32 replies for a failed placement query, and excused the rest. It now saves log positions beyond those. Stopping the cursor at the limit was rejected,
because corrupt reads after it would go unreported for as long as the outage lasts.

## Replaced tests

Each demanded `fail` for one of two executions that give the same observations. The new ones are in `tests/coordinator/`, and run both.

| Old test | New test | Result |
|---|---|---|
| `test_outage_of_etcd_during_a_coordinator_crash_excuses_no_reply` | `test_reply_during_a_contact_gap_is_unobserved` | Counted |
| `test_fault_of_another_data_server_excuses_no_reply` | `test_reply_is_unobserved_if_its_extent_may_have_left_a_faulted_server`. The case with a table is `test_fault_of_another_server_of_a_table_excuses_no_reply` | Counted |
| `test_table_change_during_a_placement_outage_excuses_no_reply` | `test_reply_is_unobserved_if_the_table_changes_before_it_is_located`, and `test_location_that_the_writer_recorded_decides_a_reply` | Counted, or decided if the writer's query succeeds |

`test_legal_replies_during_a_placement_outage_excuse_no_other` is decided, and has got its legal twin.
