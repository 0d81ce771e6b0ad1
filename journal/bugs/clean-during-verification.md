# `clean` deleted files that a continuation was verifying

**Found by.** An independent tester (a model).

**How it showed.** `clean a` succeeded while `run --continue-from a` was verifying the files of `a`.

**Cause.** The continuation released the lock of `a` after copying its data, and retired `a` only after the
verification.

**Fix.** The continuation holds that lock from before the verification until the files have changed their
owner. Every command repeats its checks once it holds the lock, because the previous holder may have removed
the run.

**Test.** `test_earlier_run_is_not_cleaned_during_its_verification` in `tests/end_to_end/test_ownership.py`.
