# A late heal passed while a judge and a client host were stopped

**Found by** an independent tester (a model).

**Symptom.** A copy got an acknowledged write four heal windows late. The run passed if a judge and a client host were paused together.

**Cause.** A recheck queue took unjudged acknowledgements from the records that it saw arrive. The queue of the judge that took
over had seen none of those that already waited in the ordering stage.

**Fix.** Each pass asks the stage for its waiting acknowledgements, with their own times. That does not depend on when the queue began.

**Cost.** One scan of the stage's events per pass, only while the watermark is over 1.5 s old.

**Limit.** No queue reads during the takeover itself, so a copy that falls due and heals within those seconds is missed.

**Test.** `test_late_heal_fails_while_a_client_host_and_a_judge_are_paused` in tests/independent/test_temporary_replica_states.py.
