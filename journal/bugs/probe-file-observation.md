# A client's wrong size of the probe file was discarded

**Found by** an independent tester (a model), as a lead.

**Symptom.** A mount stated a wrong size for `probe`, and the preflight check returned no finding.

**Cause.** A probe's read returned only the block's content, and ignored the session's `FileObservation`.

**Fix.** A `WRONG_SIZE` observation is saved on the host like wrong content, and becomes a `wrong_size` finding.
The other observations already fail the probe.

**Test.** `test_wrong_size_of_the_probe_file_is_saved`.
