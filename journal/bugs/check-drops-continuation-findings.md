# `check` of a failed continuation had no findings

**Found by.** An independent tester (a model).

**How it showed.** `--continue-from` failed in its verification with 181 findings, but `check` of its
directory was `inconclusive` with none.

**Cause.** The directory got the earlier run's history, but a verification keeps its findings in files, and
its evidence was not copied.

**Fix.** The verification's evidence becomes that of the directory, and `check` then adds the verification's
findings.

**Test.** `test_check_repeats_the_findings_of_a_failed_continuation` in `tests/end_to_end/test_ownership.py`.
