# Two unusable arguments gave an internal error

**Found by.** An independent tester (a model).

**How it showed.** `status` of a name with 300 characters, and `--earlier-coverage` with deeply nested JSON, exited
with 4.

**Cause.** ENAMETOOLONG and `RecursionError` were not handled.

**Fix.** Both exit with 2.

**Test.** `test_unusable_arguments_are_usage_errors`.
