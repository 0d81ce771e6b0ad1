# The final audit hung after a lost client host returned (F6)

**Found by:** an independent tester (a model).

**Symptom:** The final audit stood at 33% after 195 s.

**Cause:** A coordinator that starts after the drain did not serve the relays. The returning host
never learned that the load had ended, and its open plans blocked the audit.

**Fix:** `coordinator/ended_load.py` answers the relays after the drain, and tells them that the
load has ended.

**What failed:** Stopping the extension of plans in the relay did not end the hang, and was
reverted.

**Cost:** None for other runs. In this case the audit still waits for three to four heal windows.

**Test:** `test_lost_client_host_that_returns_to_a_new_coordinator_stops_its_load` in
`tests/end_to_end/test_coordinator_outages.py`.
