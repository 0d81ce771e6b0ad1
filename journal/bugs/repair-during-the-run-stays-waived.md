# Damage that was repaired during its run stayed waived

**Found by** a model, from reading the code, and shown in the simulated whole run.

**Symptom.** A waiver's `action` covered a corrupt copy, which was repaired before the final audit. The same bytes returned after the
run, and `verify` passed.

**Cause.** Only a verification recorded repairs.

**Fix.** A run saves the damaged blocks that its complete last comparison did not report again. Their findings so far excuse
nothing in a verification or a continuation.

**Cost.** One entry per repaired block in an existing metadata value.

**Limit.** It omits the probe file, and the repair of only some copies. It records nothing after a finding of
missing or unreadable data or of a wrong size, which can hide damaged blocks.

Scripted files [have digests](waived-script-damage-at-another-offset.md) for this. No fix was tried for the probe file: its audit can
skip blocks, so the lack of a finding proves no repair. `test_repair_of_the_probe_file_during_a_run_ends_its_waiver` is expected to fail.

**Test.** `test_repair_during_the_run_ends_a_waiver`, in both directions.

[A manifest](../damage-manifest.md) has since replaced this mechanism and its unit tests.
