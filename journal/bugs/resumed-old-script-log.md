# A run that the previous version had stopped could never pass

Found by an independent tester (a model).

**How it showed.** The version before the accounting started `quick`, and was stopped during the load. `run --resume` and
`finish` of the new version ended `inconclusive`: "the counts of the reads add up to 6,761, but there were 6,291".

**Cause.** The accounting compares the reads that the judge finds in the entries with those that the hosts counted. Older
batches have no such count, and it was taken to be 0.

**Fix.** An absent count is now different from 0, and such a batch's own observations stand for it. A new batch with a
wrong count is still noticed. The older syncs were in neither sum.

**Test.** `tests/audit/test_script_pages.py`.
`tests/independent/test_upgraded_run.py` resumes a stopped run of commit b78b5ee from `tests/stored_runs`, so it needs no git history.
