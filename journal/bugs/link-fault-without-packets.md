# A link fault that met no packet counted as tested

**Found by:** an independent tester (a model).

**Symptom:** A `partition` without `sides` on a store that does not use TCP gave `pass`. So did a
`delay_link` on the reference store that held nothing.

**Cause:** The coordinator required a trigger only for faults with `sides` on the user's store.

**Fix:** The agent, which selects the mechanism, says whether that reports triggers. A fault without
its trigger is `skipped`. Partitions by a hook, by `nft` or inside the reference store report none,
and count as before.

**Test:** `test_partition_that_meets_no_packet_is_not_carried_out` in
`tests/independent/test_described_servers.py`, and
`test_emulated_delay_that_holds_nothing_is_not_confirmed` in `tests/faults/test_own_nodes.py`.
