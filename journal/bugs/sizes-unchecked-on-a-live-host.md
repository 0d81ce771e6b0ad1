# File sizes were not checked on a live host with an open fault

**Found by** an independent tester (a model).

**Symptom.** One client process was killed for good. A wrong size on that host's mount then passed.

**Cause.** Any open event of a client host counted as the loss of the host.

**Fix.** The check is tried first. A host counts as lost only if it has such an event and the check
fails too.

**Test.** `test_file_sizes_are_checked_on_a_live_host_with_an_open_fault` in
`tests/audit/scheduler/test_read_back.py`.
