# A fault that was not undone gave another run false findings

**Found by.** An independent tester (a model).

**How it showed.** After a failed `resume` hook, `--continue-from` and `campaign --resume` reported `replica_mismatch`
on the paused server.

**Cause.** A continuation lacks the earlier run's fault records. A campaign resumed its runs in the order of their
names.

**Fix.** `--continue-from` refuses such a run, and a campaign resumes it first. Both see only the faults that the
machine of the output directory has recorded.

**Test.** `tests/independent/test_leftover_faults.py`.
