# Each restart of the coordinator counted earlier crashes again (C11, F9)

**Found by:** two independent testers (models).

**Symptom:** The timeline had one more `crash` event per restart of the coordinator, for a single
crash.

**Cause:** The crash counts that the monitor had already entered were only in its memory.

**Fix:** They are part of the [stored machine state](reboot-during-coordinator-outage.md).

**Test:** `test_restarted_coordinator_enters_only_new_crashes` in
`tests/coordinator/test_monitor.py`.
