# No `--resume` after a power loss

**Found by.** An independent tester (a model).

**How it showed.** `--resume` and `finish` exited with 2, "status.json is damaged", until the user deleted
that file.

**Cause.** `status.json` is replaced twice a second without a sync, so XFS left it empty, and a parse error
was fatal.

**Fix.** An unreadable status is rebuilt from `verdict.json`, or from the synced `findings.jsonl`, so a `fail`
stays one. Syncing each status was rejected, because a slow disk would then delay the progress.

**Test.** `test_empty_status_file_after_a_power_loss_is_rebuilt` in `tests/end_to_end/test_stopped_runs.py`.
