# Planned writes erase held damage while their relay is stalled (open)

**Found by** a model, from reading the code, and shown in the simulated whole run.

**Symptom.** Both relays were paused for 4 s, 0.7 s after one copy was damaged. 5 of the 12 cases that fail without the pause passed.

**Cause.** Writes are planned 6 s ahead, and the relay moves them off a held block only 0.25 s before they are due. During a stall,
the clients issue them unchanged, and one overwrites the damage before its heal deadline.

**Considered, not tried.** Moving all planned writes when a hold arrives would take 6 s of writes off a busy block for each momentary
disagreement, which weakens the load. It would not help if the stall begins before the hold arrives.

**Test.** `test_write_planned_before_a_hold_does_not_erase_the_damage`, expected to fail.
