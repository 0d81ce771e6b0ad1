# A rollback of all journal disks can go unnoticed

**Open.** Found by a model, from reading this journal.

**How it shows.** If all journal disks return to a state that is newer than the saved watermark, and no client that saw
later records is alive, the log silently ends earlier.

**Cause, and why it is open.** No survivor knows the later position. Only saving each commit's position in the metadata store would
keep it: the disks are exactly as after a power loss at the earlier moment, from which the log must continue.

**What failed.** Every segment was made to save its position before each confirmation, as those with two members do. The
test below then passed, but `test_appends_continue_during_a_metadata_outage` failed. An ordinary fault would stop the load,
to detect one that needs all three disks, so the change was undone. A writer that goes on after
the rollback exposes it by a gap in its record numbers.

**Test.** `test_rollback_of_all_disks_to_after_the_watermark_leaves_a_gap` in tests/journal/test_scenarios.py, which is
expected to fail.
