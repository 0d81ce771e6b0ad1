# `nohup` did not protect a run

**Found by.** Two independent testers (models).

**How it showed.** SIGHUP stopped a run or a campaign that was started with `nohup`.

**Cause.** The commands installed a handler for SIGHUP, which replaced the inherited SIG_IGN.

**Fix.** `list_stop_signals` leaves SIGHUP out if it is ignored, for `run`, `campaign`, `minimize`, `node` and
`bundle`. SIGINT is still always handled, because a script's shell ignores it in every background job.

**Test.** `test_nohup_protects_from_sighup` in `tests/end_to_end/test_stopped_runs.py`.
