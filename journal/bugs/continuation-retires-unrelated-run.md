# A resumed continuation retired an unrelated run

**Found by.** An independent tester (a model).

**How it showed.** The earlier run was renamed, and a new run took its name. `--resume` of the continuation marked
that one as continued, so it could no longer be verified.

**Cause.** The link to the earlier run was followed by name alone.

**Fix.** The run ID and the continuation index behind the link must match.

**Test.** `test_resumed_continuation_does_not_retire_an_unrelated_run`.
