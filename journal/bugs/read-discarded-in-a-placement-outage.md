# A late heal passed during a placement outage, in four more ways

**Found by** a model that read the code after [the first fix](deadline-during-a-checker-outage.md). Simulated runs reproduced each case. The last
row and the false finding turned up in those runs.

**Symptom.** One copy kept an older stamp for 2.5 heal windows while placement queries failed, and the run passed.

| Trigger | Cause | Fix |
|---|---|---|
| The adapter answers `UNKNOWN_EXTENT` | That counted as a move, so the read was void | The wrong copy waits, as after a failed query |
| The outage outlasts the load | The end of the load cancelled the waiting comparison | `PendingConfirmations` keeps it, and the last comparison waits for it |
| A judge returns a read from a pause of the coordinator | The shard's passes waited up to 300 s for that read's query | The same class confirms it beside the passes |
| The judge has never located the extent, or another due block is in a hole | The queue did not offer the block, or one failed query dropped all due blocks | The queue offers it, and the coordinator reads each extent whose servers it knows |

**A false finding.** A copy moved away and back with the same version while the adapter answered `UNKNOWN_EXTENT`. A slow comparison then
reported a `missing_replica`, because only an error counted as a failed query. Now that answer counts too, for its own extent. Counting
it for all extents would let one unknown extent hide the absent copies of the others.

**Cost.** During an outage, each written block that its judge cannot locate gets a direct read at its deadline. The last comparison can wait for
what is left of a confirmation's 300 s.

**No fix without a version that spans the outage.** A correct store may move a copy away, leave the old file behind, and move the copy back
before the next answer. That file has an older stamp at the deadline, and is right afterwards. The two answers list the same servers, with no
version or a new one. A late heal gives the same reads and answers, so both runs get the same verdict, and the correct store must pass.
`test_deadline_is_enforced_if_no_version_spans_a_placement_outage` is expected to fail, and
`test_stale_file_of_a_moved_copy_is_no_finding_after_a_placement_outage` is the other run.

**Open, by reading the code.** A waiting read is in the coordinator's memory, so a crash loses it. While a judge or a client host is silent too, one
waiting read delays the coordinator's reads of later blocks.

**Tests.** tests/audit/recheck/test_deadlines_during_outages.py and test_pending_confirmations.py.
