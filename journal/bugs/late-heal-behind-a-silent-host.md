# A client host's outage hid a late heal

**Found by** an independent tester (a model).

**Symptom.** A copy healed 6 s after its deadline while a client host was down, and the run passed.

**Cause.** The judges wait for the silent host's watermark. A wrong copy was offered only after the judge
had passed its first read, and the confirming read followed another wait for the judges.

**Fix.** Two equal reads suffice for the offer, and the worker takes both confirming reads before it waits.
Cost: every overdue block is read twice.

That left two gaps. Blocks that fell due while a comparison waited were read only after it, and writes during
the silence were not queued until they were judged. Now a new round of comparisons starts beside one that has
taken 0.5 s, and acknowledged writes are queued after 1 s in the log. Cost: those writes are read twice.

**Test.** `test_late_heal_during_a_client_host_outage_fails_the_run` in
`tests/independent/test_replica_confirmation.py`, and `tests/audit/recheck/test_silent_host.py`.
