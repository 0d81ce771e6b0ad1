# A short journal outage discarded an intact checkpoint

**Found by** an independent tester (a model), from reading the code.

**How it showed.** A judge took a shard over while the journal processes were down for 4 s. After 1.5 s it declared the
checkpoint lost, and replayed the shard from position 0.

**Cause.** Three failed downloads counted as a loss, whether the nodes lacked the file or did not reply.

**Fix.** A failed download says how many nodes were silent. If they may hold both copies, the judge refuses
requests and tries again: for as long as too few nodes reply for the journal to work, and otherwise for 30 s.

**Test.** `test_checkpoint_outlasts_an_outage_of_the_journal` in tests/judge/test_service.py.
`test_judge_recovers_from_every_state_of_its_disk` covers a checkpoint that is really lost.
