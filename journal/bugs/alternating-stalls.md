# Stalls that alternated between machines evaded both stall limits

**Found by.** An independent tester (a model).

**How it showed.** Three machines with metadata nodes froze in turn, each for 40% of the time. A heal window of 5.5 s stayed open
for 256 s, while a replica got no copies, and the run passed once the freezes ended. With one such machine, the run failed after 30 s.

**Cause.** A window grows by the union of the stalls of its machines. `max_stall_fraction`, the limit at which a run gives up, and the
warning used the total of one machine.

**Fix.** `get_stall_seconds` is the union over the metadata machines and the `replica_count` others with the largest totals, which are
the machines that extend a window of unknown servers. It is counted as the stalls arrive, and never exceeds the sum of their totals.

**Rejected.** The union over all machines makes 400 servers with short unrelated stalls `inconclusive`. A union computed from the
stored counters counts simultaneous stalls several times once their spans are merged.

**Cost.** A cluster whose machines stall at different times reaches the limit sooner. A run on one machine is unchanged.

**Limits.** The union is not saved. A restarted coordinator rebuilds it from the spans that are not merged, at least the last 128 of each
machine, and the result is never below the total of one machine. The ranking is by totals, so alternating stalls of server machines
are missed while `replica_count` others have been stalled longer, and simultaneously.

**Tests.** `test_stall_total_is_the_union_that_extends_one_window`, `test_stall_total_does_not_add_up_the_stalls_of_400_machines`.
`test_deadline_has_the_duration_in_seconds_without_a_stall` asserted the total of one machine, which was the bug. It now asserts the
exact union for up to `replica_count` machines, and both bounds for more.

`test_stall_total_covers_machines_that_alternate_while_others_stalled_longer`, an expected failure, shows what remains.
