# Review of tests and settings that changed after a failure

A model that wrote none of these changes checked whether each is as strict as before. Those that needed a fix have their own files:
[short windows](bugs/eased-short-window-test.md), [late writes](bugs/killed-client-fenced-early.md),
[the error limit](bugs/small-error-sample.md) and [the oracle](bugs/widened-oracle.md).

## The example stores' settings (J21)

The scripts shorten GlusterFS's heal timer, turn its health check off, and lift Ceph's recovery throttle. These change the stores, and
no rule or limit of the checker. The scenarios' heal windows of 10 to 40 s are stricter than the default of 660 s, and a store with a
heal timer of 600 s does not promise them. So the settings stay. One run each, without those settings, looked for false findings that
they might hide:

| Store | Fault | Heal window | Result |
|---|---|---|---|
| GlusterFS | One brick is full for 40 s | 15 s | `pass`, and the bricks are equal. The brick's log confirms that the health check ended it. The fault's end now restarts it |
| GlusterFS | One brick is full for 4 s | 660 s | `pass`, and the bricks are equal |
| CephFS | One OSD loses power for 20 s | 240 s | `pass` |

The failed write after `add-brick` and Ceph's recovery of 70 s were not reproduced, and the CephFS campaign was not repeated.

## Other changes

| Change | Result |
|---|---|
| `quick` had `max_stall_fraction = 0.7` (J17) | Restored in c620cae: no shipped scenario sets it. The default run's test accepts a stall warning, which describes the machine. The default limit still applies |
| The simulation had `max_error_fraction = 0.1` (J32) | Restored in c620cae, and exceeding the default is no accepted reason for `inconclusive`. `test_excused_errors_follow_the_placement` covers the cause. 200 new cases had no violation |
| Schedules that lose a client host got one more server fault (J34) | As strict. All earlier faults keep their times, no assertion changed, and `pass` is still required. The earlier form expected a fault to count as tested although its outcomes were lost |
| The resumed campaign (J35) | [Restored](bugs/eased-campaign-test.md) |
| `verify` was repeated on MooseFS (J36) | Restored: `test_changed_byte_is_located` verifies once, with no waiver, and requires `pass` before. It uses one mount and no rebalancing, so that MooseFS neither returns old data nor replaces the copy |
| `check_mismatch_after_window` expects the stopped scanner's replica in the list | As strict. The earlier form required `correct` for a copy that cannot be read. It now requires `unreachable` for that one, and exactly one `wrong` |
| `test_wrong_piece_that_the_next_read_repeats_is_judged` uses requests of one block | Stricter. Without the fix, it fails in 3 of 3 runs, and its earlier form in none |
| `test_no_host_writes_a_block_while_it_is_held` stalls for 1.2 s | Stricter. No assertion changed, and without the fix it fails in 4 of 4 runs |
