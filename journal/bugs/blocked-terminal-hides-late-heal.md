# Ctrl-S in the terminal hid a late heal

**Found by.** An independent tester (a model).

**How it showed.** A store that healed 12 s after a server's return passed with a window of 3 s, when the
terminal was stopped for 14 s.

**Cause.** The progress was written inside the agent's event loop. The blocked agent missed its heartbeats,
which counts as an outage of its servers and opens new heal windows.

**Fix.** A thread of its own reads the status and writes the progress. It starts after the agent has forked.
The verdict and the reports are written without waiting for it.

**Test.** `test_blocked_output_does_not_stop_the_agent` in `tests/end_to_end/test_stopped_runs.py`, with a
full pipe.
