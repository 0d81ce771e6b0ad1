# A crash of a relay or client turned off the error limit for a heal window

Found by an independent tester (a model).

**How it showed.** A store that failed 40% of its writes passed, if the relays got one SIGKILL at the start of a load that was no
longer than the heal window.

**Cause.** Every fault of a client host excused its errors for the store's heal window, also that of one checker process.

**Fix.** Such a fault excuses them only until its running calls have timed out and are counted.

**Tests.** tests/independent/test_error_limit_after_crashes.py, and `test_checker_process_excuses_its_host_for_no_heal_window` in
tests/workload/planner/test_excused_hosts.py.
