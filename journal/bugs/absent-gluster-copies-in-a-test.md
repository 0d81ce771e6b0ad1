# A test could not confirm copies that GlusterFS left absent

**Found by** CI, once.

**How it showed.** `test_store_passes_generated_faults_while_it_rebalances[gluster]` got 14,705 `late_heal` findings. One brick, killed twice during
rebalances, lacked seven files at its heal deadline of 40 s. They were right 60 s after its return, during the final audit.

**Cause.** The test accepted only mismatches that are on the disks after the run. A client's lookup makes GlusterFS create an absent copy, so such a
finding could never be confirmed. The probable cause in the store is a migration onto a replica set whose brick is down. Four tries without stamphunt
did not repeat it, so the finding itself is not confirmed.

**Fix.** The test polls the bricks itself. It accepts `late_heal` and `missing_replica` only for a copy that it saw absent on that brick throughout the
phase `heal_window`, for at least 38 s by its own clock, while both peers had data. In a control run, a copy that was deleted in that phase was reported, and confirmed so.

**Cost.** None.

**Test.** That test.
