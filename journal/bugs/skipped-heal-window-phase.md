# The phase `heal_window` ended at once

**Found by** CI, in 15 tests that need that phase.

**How it showed.** The status went from `drain` to `final_audit`, so faults of that phase would have begun a heal window early. The audit itself still waited.

**Cause.** The step HEAL yielded once, and assumed that the final audit had started by then. A new read of the metadata store before that start broke the assumption.

**Fix.** The step waits for an event. It costs nothing.

**Test.** `test_stopped_campaign_continues_without_repeating_a_run` and `test_records_that_are_destroyed_after_they_were_judged_rule_out_a_pass`.
