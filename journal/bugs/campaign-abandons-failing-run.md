# A campaign never continued an interrupted failing run

**Found by.** Two independent testers (models).

**How it showed.** After Ctrl-C and `--resume`, the campaign was finished, but the run had no audit, history
or `replay.toml`, so `minimize` refused it. `bundle` did not warn.

**Cause.** A `fail` counted as the run's verdict in any phase.

**Fix.** The campaign records the `fail`, and resumes the run like any other unfinished one. `bundle` warns of
an unfinished run.

**Test.** `test_campaign_continues_a_failing_run_that_was_interrupted` in
`tests/end_to_end/test_leftover_faults.py`.
