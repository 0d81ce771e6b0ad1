# The gate passed a store that refused all writes

**Found by.** An independent tester (a model).

**How it showed.** A store had one known `corrupt_block`. Its next release also became read-only after the load, and
the gate gave `pass`.

**Cause.** A run with an unwaived finding skipped the audit of the probe file, the closing probes, the last comparison and
the scripts' late entries, because it had failed anyway. The gate accepted the finding, and took those checks for passed.

**Fix.** A campaign's runs get `--probe-on-fail`, and skip none of them. That includes campaigns without a baseline: they
become baselines, and extra checks on one side would look like a regression.

**Cost.** A campaign's failing run takes as long as a passing one, and its probes may overwrite damaged blocks. The
findings keep the bytes. A plain `run` still leaves a failed store as it is.

**Test.** `test_known_finding_does_not_hide_a_store_that_refuses_all_writes` in `tests/independent/test_gate_decisions.py`.
