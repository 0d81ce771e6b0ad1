# The rebalancing test on CephFS failed now and then

**Found by:** CI.

**Symptom:** `test_store_passes_generated_faults_while_it_rebalances[cephfs]` did not get `pass`.

**Cause:** With the test's seed, the generator pauses a client host for about 7 s and then takes all
OSDs down. The load of 24 s can lie almost wholly in outages, so too few writes are acknowledged,
and `inconclusive` is right. CI's own output did not have the reasons, so this cause comes from runs
with that seed.

**Fix:** The test ends the load only when enough writes are acknowledged. Its seed, limits and
expected verdict are unchanged. A test with an unexpected verdict now prints the reasons and the
first findings.
