# A campaign's `pass` did not say what was left out

**Found by.** Two independent testers (models).

**How it showed.** With `compare_replicas = false`, or after `finish` one second into 20 seeds, the reasons
were only "1 run passed". A run's `junit.xml` passed `no_replica_mismatch` without any comparison.

**Cause.** The campaign dropped the notes of its runs, and the JUnit report ignored the contract.

**Fix.** The reasons of the campaign and of its gate name both. The test cases of the replica kinds are
skipped.

**Test.** `test_campaign_and_junit_say_that_replicas_were_not_compared` and
`test_campaign_continues_a_failing_run_that_was_interrupted` in `tests/end_to_end/test_leftover_faults.py`.
