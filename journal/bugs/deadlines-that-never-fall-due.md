# Some heal deadlines never fall due under load

**Found by** a model that read the journal.

**Symptom.** Three ways to pass: a replica that trails by more than the heal window but keeps changing;
a missing copy whose deadline faults on other servers keep postponing; an extent that moves more than
twice in the final audit.

**Cause.** A finding needs a quiescent block. The store does not say where it will put a new copy, so
any server's fault may delay it. A store may rebalance for ever.

**Fix.** The first was already fixed: a block whose copies disagree is held, so it becomes quiescent.
For the third, the last comparison now reads every extent again and follows two more moves; later ones
are counted as `repeated_move`. The second stays open for `[[faults]]` tables that leave no heal window
without a fault. The generator pauses for such a copy, and a late one is counted as
`fault_on_other_server`. Counting only the extent's own servers gave a false `late_heal` when the faulty
server was the destination.

No limit on the postponement is safe either. Take a server that fails every 8 s, and a heal window of 10 s. A
correct store that needs 8.5 s for a copy may choose that server any number of times, and then another. Its
placement answers equal those of a store that does nothing until then. So a `late_heal` or `inconclusive` for the
second would also hit the first. Only a heal window without faults tells them apart, and listed faults must run as written.

Three rules for `inconclusive` were considered later, and none was built. A fixed number of heal windows hits a correct store that
waits for a paused destination and then picks another. Adding up the time without any fault never triggers where faults overlap.
A fault-free window for each server in turn never triggers for the server that fails every 8 s.

**Test.** `test_faults_on_other_servers_do_not_postpone_a_missing_copy_for_ever` in
`tests/audit/test_placement_history.py` is expected to fail.
