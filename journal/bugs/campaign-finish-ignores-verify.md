# `finish` of a campaign passed after a failed `verify`

**Found by.** An independent tester (a model).

**How it showed.** `status` exited with 1, but `finish` and `--resume` exited with 0, and wrote a `junit.xml`
without failures.

**Cause.** Only `status` looked at the verifications of a campaign's runs.

**Fix.** All three use `add_later_results`.

**Test.** `test_finished_campaign_refuses_another_store_and_shows_a_failed_verification` in `tests/end_to_end/test_leftover_faults.py`.
