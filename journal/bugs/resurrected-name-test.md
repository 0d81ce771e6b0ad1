# The test of a deleted file that returns could reject a right verdict

Found by CI, in `test_deleted_file_that_returns_after_a_replicas_outage_is_a_finding`. The test is deterministic, but each
change to the product draws its load again.

**Cause.** It required every finding to be an `unexpected_file`. A script may reuse a deleted name. If the old file returns
there while the script's rename to that name is unknown, the name is legal and its content is not. That gave a true
`lost_write` and `wrong_size` in 1 of the 34 seeds, out of 40, that had a breach. The output of CI's failure was not
available, so it may have had another cause, such as a load without a breach, which the test already repeats.

**Fix.** The test still requires an `unexpected_file`. It accepts another kind only for a name that the script reuses.
