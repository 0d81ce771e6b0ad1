# `verify` did not audit the probe file

**Found by** an independent tester (a model).

**Symptom.** The file `probe` was deleted from one brick after a run, and `verify` passed.

**Cause.** Only the step of the closing probes audited that file, and `verify` lacks that step.

**Fix.** The last comparison of `verify` audits its copies. A run without saved stamps, as of an earlier
version, counts the file as `preflight_file`. A block without a saved stamp may hold that of any preflight
check. Cost: one more search of that file.

**Test.** `test_verify_reports_a_corrupt_copy` in `tests/independent/test_probe_file_gaps.py`.
