# A server's reboot went unnoticed while the coordinator was down (F1)

**Found by:** an independent tester (a model).

**Symptom:** A run passed with a lost replica block, or a correct store got a `late_heal`, because
the reboot opened no heal window.

**Cause:** The monitor kept each machine's last state only in memory. A new coordinator took the
first state that it saw as the initial one.

**Fix:** The monitor stores that state under `timeline/machines/`, with an incarnation: the boot ID
of a local machine, or a token of the `node` process. A changed incarnation enters the timeline as a
crash. So does the restart of the reference store's servers by `--resume`.

**Cost:** One metadata write per change of a machine's state.

**Test:** `test_restart_while_the_coordinator_is_down_is_a_crash_of_what_has_restarted` in
`tests/coordinator/test_monitor.py`, and
`test_reboot_while_the_coordinator_is_down_enters_the_timeline` in
`tests/end_to_end/test_coordinator_outages.py`.
