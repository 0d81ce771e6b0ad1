# Corrupt bytes in the probe file passed if they were intermittent, or if the extent moved

**Found by** an independent tester (a model).

**Symptom.** A copy that was corrupt in three of four reads passed. So did a corrupt copy whose peer moved
once a second.

**Cause.** One correct read cleared the block, and each new placement version restarted its confirmation.

**Fix.** As for scripted files, invalid bytes are followed per block, whatever their server and version, and
only 16 correct reads in a row clear them. Cost: 1.6 s after a copy has been repaired.

**Test.** `tests/independent/test_probe_file_gaps.py`.
