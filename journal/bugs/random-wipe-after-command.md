# Random wipes destroyed all three copies

**Found by:** an independent tester (a model).

**Symptom:** With a random `wipe_disk` every 2 s and a `rebalance` between them, three servers were
wiped within 4 s. The bug-free store got about 600 `lost_write` findings.

**Cause:** A random wipe goes to the node of the last destructive fault until that has healed. A
`command` counts as destructive, so each one moved the next wipe to the command's node.

**Fix:** The last destructive fault is kept per action. An unhealed wipe or corruption decides the
victim. A command decides it only if there is none.

**Test:** `test_command_does_not_move_random_damage_to_a_node_with_the_remaining_copies` and
`test_random_wipe_follows_a_command_once_the_earlier_wipe_has_healed` in
`tests/faults/generator/test_schedule.py`.
