# A true finding can name the wrong replica, or none (K12, J38)

**Found by** models.

**Symptom.** If an `unknown` write reached only one copy, that copy alone is marked as wrong, although it
is the newest. If one placement query fails, a wrong read's finding can have only `unreachable` replicas.

**Cause.** The history allows both contents, so the audit marks the minority. The evidence reader does not
repeat a failed query.

**Fix.** The reader repeats a failed query in the first 5 s of an outage. Cost: one such delay per outage.
Neither side of the disagreement is provably wrong, so the replicas now have the states `minority` and
`majority`. Waivers and groups still go by the minority. Marking all copies as wrong was rejected: a waiver for the
kill of the one server that kept the write would have stopped matching. A first version used the new states for
every disagreement of legal contents, and so no longer called a stale GlusterFS brick `wrong` after two overlapping writes.

**Test.** `test_finding_has_its_replicas_after_a_brief_placement_outage` and
`test_only_copy_with_an_unknown_write_is_not_the_only_wrong_one` in `tests/audit/evidence/test_investigator.py`.
