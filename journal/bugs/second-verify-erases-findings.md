# A second `verify` deleted the findings of the first

**Found by.** An independent tester (a model).

**How it showed.** Even a `verify` that was stopped at once left no trace of an earlier failed one.

**Cause.** Each verification began by deleting `verify/`.

**Fix.** A failed verification is renamed to `verify-TIME/`, and an interrupted one passes its findings on.
This was in place already, and the first script confirms it.

**Test.** `test_failed_verification_outlasts_a_later_pass` in `tests/end_to_end/test_ownership.py`.
