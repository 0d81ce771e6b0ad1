# A silent host's torn write can heal late unnoticed

**Found by.** An independent tester (a model).

**How it shows.** One copy of a write stayed torn for 9 s, with a heal window of 3 s, while the writer's relay was paused. The run passed.

**Causes.** If the write's outcome was in the log, the worker discarded its second read of torn bytes, and read again after its wait for the
judges. By then the copy had healed. If the outcome was not in the log, the copies were recorded as content IDs, and only whole versions
were judged. Without `read_cached`, nothing was recorded.

**Fix.** The worker keeps a second read that repeats the damage. Records keep their invalid bytes, also if all copies are equal. A copy is
wrong if one sector has an overwritten stamp, which no running write explains. Other invalid bytes are wrong if every write had ended a heal
window before, and the block has not been overwritten since. Without `read_cached`, the coordinator reads the silent host's blocks directly,
from a heal window into the silence.

**Cost.** Up to 32 MiB in the coordinator, and 128 KiB in the metadata store. Those direct reads can write dirty pages back.

**Tests.** `test_late_heal_of_a_torn_write_of_a_silent_host_fails` and `test_damage_by_a_silent_hosts_write_counts_only_after_its_reply`.
