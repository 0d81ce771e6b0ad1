# Damage by the closing probes, and in the probe file, passed

**Found by** an independent tester (a model).

**Symptom.** Stores that damaged a copy, or a neighbor, on a write after the load passed. So did any
bytes in the blocks of the file `probe` that the preflight check had not written.

**Cause.** The closing probes followed the last comparison, and had no history. Of the probe file, only
the written blocks were compared.

**Fix.** The probes were already journaled and audited, which also gave them an intent, a fence and a
heal window. Now each server also searches its copies of the probe file for blocks that hold neither
zeros nor a probe's stamp, and these are confirmed like written ones. A search that fails for a heal
window, or takes over 5 s, is counted as `preflight_file`.

**Test.** `test_unwritten_blocks_must_hold_zeros` in `tests/coordinator/test_probe_file_audit.py`, and
`test_closing_probes_are_judged_and_audited` in `tests/independent/test_unusual_stores.py`.
