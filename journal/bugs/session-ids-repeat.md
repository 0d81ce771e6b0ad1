# Session IDs repeated in every run

**Found by.** An independent tester (a model).

**How it showed.** A plugin's store kept rejecting the sessions that one run had fenced. In the next run, 1,412 of 2,820 writes failed.

**Cause.** A client's session ID is its writer ID, which started at 2 in each run.

**Fix.** With `confirms_fences`, on a store that stamphunt does not run, the writer IDs start at an offset that the run ID selects
among the first 2^22. Adding bits of the run ID to the session ID alone was rejected: the previous release documents that it equals
the writer ID and is below 2^32, and two of the tests' own adapters rely on that.

**Cost.** Such a run has at least 2^22 writer IDs instead of 2^23. Its stamps exceed 2^53, so a reader of its export needs 64-bit
integers. That is why other runs keep their small IDs. `run.json` has a new field.

**Limit.** A stamp has 23 bits for the writer, so IDs cannot be unique for ever. Two runs that use N IDs each overlap with a
probability of about N / 2^21: by calculation, 1 in 20,000 for 100 IDs, and 1% for 20,000. A store that keys its fences by the run
ID too has no such risk.

**No wider IDs.** While a session ID equals the writer ID, or is below 2^32, no function of the 63-bit run ID separates all runs.
An offset from the clock wraps around after 2^22 IDs as well, and runs on different machines share no counter but the store. Wider
IDs would break the plugins that use that bound to tell the load from the read-back, or derive stamps from the ID. That is a worse
result than a rare `inconclusive`, which is never a wrong answer.

**The session key.** `Layout.get_session_key` joins the run ID and the session ID, and the adapter guide tells a plugin to fence by it.
A further argument of `open_session` would break every plugin, and a subclass of `int` some of their encoders. A plugin that fences by the
bare ID keeps the offset and its small risk. The expected failure demanded distinct 23-bit IDs for all runs, which no code can give.
`test_runs_with_different_ids_share_no_session_key` replaces it, with the same two runs.

**Test.** `test_second_run_reuses_no_session_id`. Its adapter now declares `confirms_fences`, as the tester's did.
