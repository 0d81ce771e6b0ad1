# A segment with two members declared intact history lost

**Found by** an independent tester (a model).

**How it showed.** A journal segment had two members. One disk was lost while the other process restarted. The shard did
not recover, and the run was `inconclusive`.

**Cause.** A restarted member may run on an old copy of its disk, so one such member could not prove where the
confirmed records end.

**Fix.** A segment with two members saves its position in the metadata store before each confirmation, so one
intact disk suffices. [two-member-segments.md](../two-member-segments.md) has the design and its cost.

**Test.** `test_two_member_segment_survives_one_lost_disk_and_a_restart` and
`test_old_disk_of_a_two_member_segment_is_detected_without_a_client` in tests/journal/test_scenarios.py.
