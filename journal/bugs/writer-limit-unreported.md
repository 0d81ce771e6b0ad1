# A client without a free writer ID stayed down without an error

**Found by** an independent tester (a model), from reading the code.

**How it showed.** It was not seen in a run, because it takes about 8 million starts of clients. In a test with a lower
limit, a crashed client was never restarted, and the run went on.

**Cause.** A restart runs in a task that nothing awaits, so its `ConfigurationError` was lost.

**Fix.** That error ends the run.

**Test.** tests/runtime/test_writer_limit.py.
