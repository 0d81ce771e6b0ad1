# Reports that misled about heal times and causes

**Found by.** An independent tester (a model).

**How it showed.** `compare` showed a release that never heals as healing faster. `explain` failed on a
bundle. A `missing_file` was listed after another replica set's fault. Stalls counted as faults, a diagram
could contradict its finding, and the banner left out waived findings.

**Cause.** The heal times left out unhealed faults, and a bundle has no history. A scripted file that cannot
be located lists the faults of all servers. The diagram left out the reads that order two overlapping writes.

**Fix.** `compare` counts unhealed faults, `explain` answers from a bundle's findings, stalls are no events,
the diagram marks the reads that set the order, and the banner counts waived findings. These were in place
already. The cause of a finding in an unlocated file now says that the fault may have hit other servers.

**Test.** `tests/report/test_statements.py`, and `test_failed_verification_outlasts_a_later_pass` in
`tests/end_to_end/test_ownership.py`.
