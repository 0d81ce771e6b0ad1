groups:
  - name: stamphunt
    rules:
      - alert: StamphuntRunFailed
        expr: max(stamphunt_verdict{verdict="fail"}) == 1
        annotations:
          summary: The run has an unwaived finding
      - alert: StamphuntCoordinatorAbsent
        # Without the second condition, it would also fire between runs.
        expr: absent(stamphunt_run_seconds) and on () (max(last_over_time(stamphunt_phase{phase="load"}[30m])) == 1)
        for: 2m
        annotations:
          summary: No coordinator answers, and the last one was in the load
      - alert: StamphuntLoadTooLow
        expr: >-
          sum(stamphunt_blocks_per_second{operation="acknowledged_write"})
          <= 0.5 * sum(stamphunt_blocks_per_second{operation="offered_write"})
        for: 5m
        annotations:
          summary: The store acknowledges at most half of the offered writes
      - alert: StamphuntJudgeLag
        expr: max(stamphunt_judge_lag_seconds) > 5
        for: 5m
        annotations:
          summary: The judges are over 5 s behind
      - alert: StamphuntUnobservedObligations
        # The default of verdict.max_unobserved_fraction.
        expr: max by (account) (stamphunt_unobserved_ratio{account!="failed_calls"}) > 0.01
        for: 15m
        annotations:
          summary: "Too many obligations of {{ $labels.account }} are unobserved for a pass"
