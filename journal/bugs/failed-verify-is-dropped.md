# `status` and `bundle` said `pass` after a failed `verify`

**Found by.** An independent tester (a model).

**How it showed.** `verify` found damage, but the commands that report on the directory showed only the run's
own verdict.

**Cause.** They never looked into `verify/`.

**Fix.** `find_result_directory` lets a failed verification override the run's verdict in `status`, `finish`,
`compare` and `bundle`. This was in place already, and the first script confirms it.

**Test.** `test_failed_verification_outlasts_a_later_pass` in `tests/end_to_end/test_ownership.py`.
