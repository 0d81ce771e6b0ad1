# An export omitted what only the slow path had judged

Found by a model, from reading this journal.

**How it showed.** `stamphunt export` printed no result for a read that returned more than 30 s after its timeout, or on a
dropped host. A dropped host's writes were printed as running until its return, which hid other hosts' stale reads.
`check FILE` of that export could pass although the run failed.

**Cause.** The export streams events in the judge's order, and these outcomes belong before events that it has already printed.

**Fix.** A first pass finds the calls with a late outcome. Their events, with the true intervals, go into the export's ordering
stage in advance, and replace those of the log. Merging them by position afterwards was rejected: the stage defers begin
events, so a read could have ended before the begin of the write that it returned.

**Cost.** The log is read and ordered twice, and read a third time if it has late outcomes.

**Tests.** tests/archive/test_late_calls.py.
