# A campaign that was stopped after a run's verdict forgot its leftover fault

**Found by.** An independent tester (a model).

**How it showed.** An undo hook failed, and SIGTERM came between the verdict and the run's exit. `--resume` skipped
that run, and the server stayed down.

**Cause.** A stopping campaign did not look for leftover faults, and recorded the run as ended.

**Fix.** It looks for them whenever the run has its verdict.

**Test.** `test_campaign_stopped_after_a_verdict_undoes_its_fault_on_resume`.
