# The reports stayed outdated after a kill

**Found by.** An independent tester (a model).

**How it showed.** After SIGKILL between the saving of the history and the reports, `finish` printed `fail`,
while `junit.xml` kept `inconclusive` for good.

**Cause.** A run with a final verdict and a saved history counted as complete, whatever its reports said.

**Fix.** `finish` and `--resume` write the reports again if they are absent or older than `verdict.json`.

**Test.** `test_finish_rewrites_reports_that_are_older_than_the_verdict` in
`tests/end_to_end/test_stopped_runs.py`.
