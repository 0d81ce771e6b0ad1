# A gate without its scenario argument tested the reference store

**Found by.** An independent tester (a model).

**How it showed.** `campaign --baseline old` passed, although the baseline's store no longer existed.

**Cause.** The default scenario uses the reference store, and nothing compared its adapter with the
baseline's.

**Fix.** A campaign refuses a scenario whose adapter no run of the baseline has.

**Test.** `test_finished_campaign_refuses_another_store_and_shows_a_failed_verification` in
`tests/end_to_end/test_leftover_faults.py`.
