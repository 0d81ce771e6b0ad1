# The independent oracle was widened after it disagreed with the checker (J37)

**Found by** an independent reviewer (a model), from the commit history. Another model, which wrote none of the changes, checked each.

| Change | Result |
|---|---|
| A finding may be proven by two reads together | Right in principle: it is the rule of `docs/internals/judge.md`. But commit 3913888 took the reply of an `unknown` write for its end, so the oracle could accept a false finding. Only an acknowledgement counts now. The store that this check is used with has no such replies, so no result changes |
| A replica may be `unreachable` at any time, if its machine ever had an outage | Too wide. It is now accepted from the outage's begin until 10 s after its end. Cluster seeds 11 and 31, with five server outages, meet that |
| `max_error_fraction = 0.2` for the directory store | As strict as before, when the checker had no such limit. The store fails 3.5% of its writes on purpose, so the default of 2% must reject it |
| `min_load_fraction = 0.01` in the test of random kills | Never eased: the test had it from its start. `check_history` requires over 100 writes by the independent record |

**Test.** `test_linearizable_record_proves_no_finding` in tests/independent/test_oracle_sensitivity.py generates 20,000 legal
histories, and fails with the earlier oracle.
