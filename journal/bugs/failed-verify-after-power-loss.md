# A power loss dropped the failure of a running `verify`

**Found by.** An independent tester (a model).

**How it showed.** With an empty `verify/status.json`, `status` printed `pass`, although `verify/findings.jsonl` had a
finding. `bundle` and `compare` refused a run with an empty status.

**Cause.** These read only `status.json`, which is not synced.

**Fix.** Without a `verdict.json`, an unwaived finding in the synced findings file overrides an empty or outdated
status.

**Test.** `test_failed_verification_counts_after_a_power_loss` and
`test_query_accepts_an_empty_status_after_a_power_loss`.
