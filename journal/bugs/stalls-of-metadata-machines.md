# Stalls and short outages of a metadata node's machine extended no heal window

**Found by.** An independent tester (a model).

**How it showed.** The machine of the store's metadata node had many outages of under 3.5 s. No heal window grew, so a store that
needs that node to heal could get false findings.

**Cause.** Only the machines of servers were measured, and only their stalls entered a deadline.

**Fix.** The machines that list a metadata node are measured like those of servers, for short outages and for scheduler stalls.
Their stalls extend every window, and explain the failed calls of every replica set.

**Cost.** Their stalls count towards `verdict.max_stall_fraction`, and extend the windows even if other metadata nodes keep a quorum.

**Tests.** `test_short_outages_of_a_metadata_machine_extend_the_heal_window`, `test_scope_of_an_unplanned_event`.
