# A wrong read of a scripted file blamed a correct replica

**Found by** a developer (a model), in the findings of `examples/cephfs/scripted-files.toml`.

**Symptom.** A true `stale_read` listed one OSD as `wrong`. It held the bytes of a later step of the script.

**Cause.** The copies are read as evidence while the script goes on, so legal copies can differ. The one in the
minority counted as wrong, as it does in the audit of a finished script.

**Fix.** In the finding of a read during the load, a copy is wrong only if no step explains its content.

**Test.** `test_legal_copy_that_differs_is_wrong_only_after_its_script`.
