# `status` failed during the verification of a continuation

**Found by.** An independent tester (a model).

**How it showed.** It exited with 2, "not the output directory of a run", for as long as `--continue-from`
verified the earlier files.

**Cause.** `status.json` was first written when the continuation's own nodes started.

**Fix.** It is written when the output directory is created.

**Test.** `test_earlier_run_is_not_cleaned_during_its_verification` in `tests/end_to_end/test_ownership.py`.
