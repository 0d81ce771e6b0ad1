# A slow batch made a judge look dead

Found by a model, from reading this journal.

**How it showed.** A batch that took longer than the ping timeout made clients move its shards to other judges, which then
ordered the same batch. Each known trigger had been fixed separately.

**Cause.** A judge ordered each batch on its event loop, however many events and operations were waiting in the stage.

**Fix.** Above 32,768 rows, a thread orders the batch, and status queries get a snapshot. Smaller batches stay on the loop,
because their size bounds their time, and a thread would wait for the GIL after each kernel call.

**Test.** `test_event_loop_runs_while_a_batch_is_ordered` in tests/judge/test_takeover.py. It replaces an expected failure that
delayed an empty batch artificially, and it also checks the snapshot.
