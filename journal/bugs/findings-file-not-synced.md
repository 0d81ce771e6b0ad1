# `findings.jsonl` was never synced

**Found by.** An independent tester (a model).

**How it showed.** After a power loss it was empty, beside a verdict with 71 findings.

**Cause.** The file was renamed into place without `fsync`.

**Fix.** The file is synced before the rename, and its directory after it. During the run a thread does that,
so a slow disk does not block the coordinator.

**Test.** `tests/findings/test_findings_file.py`.
