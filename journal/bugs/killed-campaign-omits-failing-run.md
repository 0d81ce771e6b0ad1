# `bundle` and `compare` left out the failing run of a killed campaign

**Found by.** An independent tester (a model).

**How it showed.** `status` said `fail`, but `bundle` packed no run and `compare` said `pending`.

**Cause.** Both read only the runs in `campaign.json`.

**Fix.** They add the later results, as `status` does.

**Test.** The last two tests of `tests/independent/test_later_failures.py`.
