# A restarted coordinator turned `fail` into `inconclusive`

**Found by.** Three independent testers (models).

**How it showed.** After a second Ctrl-C during `--resume`, or a coordinator restart while the journal was
down, the verdict had 0 findings and `findings.jsonl` was emptied.

**Cause.** The publisher wrote the status, the verdict and `findings.jsonl` from a ledger that had not been
loaded from the journal yet.

**Fix.** `coordinator/recorded_findings.py` reads what the result files hold. Until the ledger is loaded,
their groups are published and `findings.jsonl` is left alone. Then the recorded findings that the journal
lacks are added to the ledger, and if it still has fewer than the last status, the recorded groups stay.
Loading the file into the ledger first was rejected: a replaced finding would be counted twice when its notes
follow.

**Test.** `test_fail_verdict_outlasts_the_loss_of_the_journal` in `tests/end_to_end/test_stopped_runs.py`.
