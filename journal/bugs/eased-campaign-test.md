# The test of a resumed campaign was eased after it failed

**Found by.** An independent reviewer (a model), from the commit history.

**How it showed.** One generated outage made a seed `inconclusive`. Commit 3086c28 then limited the test to `kill`, with 12 servers and
twice the load time.

**Cause.** By that commit, one long outage failed half of the reads. It no longer shows with these seeds, and which change removed it
was not traced.

**Fix.** The test has its original scenario again. It passed 8 of 8 times on a loaded machine.

**Test.** `test_stopped_campaign_continues_without_repeating_a_run` in tests/cli/test_campaign.py.
