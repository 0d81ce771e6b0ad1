# A run passed while an unknown write could still land

**Found by** a model, from reading the code, and shown in the simulated whole run.

**Symptom.** With a heal window of 1 s and a `late_write_window` of 14 s, a failed write landed after 13 s and corrupted its block.
The run had already passed. The same held for a failed closing probe.

**Cause.** After the load, the audit waited for `late_write_window` only if it found a block half applied.

**Fix.** The coordinator saves when it closed each writer with an unfenced write. If that window ends after the last comparison
began, it waits for its end and one heal window, and then repeats the final audit and the last comparison. Without
`compare_replicas`, the begin of the final audit counts. Waiting before the first audit was rejected: it would hide late heals.

**Cost.** That wait, two more scans and one more read-back, only in such a run.

**Limit.** There is no such wait for a fence that a store with `confirms_fences` does not confirm. The steps of scripted files
[got it later](killed-script-step-timeout.md).

**Test.** tests/coordinator/test_simulated_late_writes.py, in both directions.
