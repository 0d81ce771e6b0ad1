# A run could pass although all requests outside faults had failed (J16)

**Found by** an independent reviewer (a model), from the commit history.

**How it showed.** Under dense faults, 10 failed blocks of 10 passed the error limit, and 100 of 100 with
`max_error_fraction = 0.2`. It was shown on the verdict rule, not in a real run.

**Cause.** After a test had failed with "4 of 4", commit 1cbff85 took the fraction of at least 500 blocks. That was meant to
excuse one request. Scripted files had a copy of the rule.

**Fix.** One function has the limit for both. A small sample no longer passes if more than one request and most of the sample
have failed.

**Not restored.** Without a minimum sample, one timeout makes a correct store `inconclusive`, and one request cannot show a rate
above 2%. So a minority of a small sample may still fail, up to 10 operations by default.

**Test.** `test_failure_of_all_requests_between_dense_faults_is_a_shortfall` and
`test_one_failed_request_between_dense_faults_is_no_shortfall` in tests/coordinator/test_verdict.py.
