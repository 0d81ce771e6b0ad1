# A client machine that returned after the run made `verify` pending for good

**Found by.** An independent tester (a model).

**How it showed.** A run passed without a client machine, whose link then returned. Every verification said that 204 blocks were still
being written.

**Cause.** History nodes stay up after a run, and the returning relay journaled intents before its node stopped it. Only a run closed
such writers.

**Fix.** A verification closes them too, so that their writes are `unknown`. That can take 2 s.

**Test.** `test_verify_passes_after_a_lost_client_host_returns`.
