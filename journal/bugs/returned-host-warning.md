# The verdict said that a host did not come back, although it did

Found by a model that read the code.

**How it showed.** A client host was lost during the drain and returned before the verdict. The warning still said
that it "did not come back".

**Cause.** The warning listed the hosts that the drain had done without.

**Fix.** Those of them without an open fault get a warning that they came back after the drain.

**Test.** `test_warning_tells_a_returned_host_from_an_absent_one` in tests/coordinator/test_lost_hosts.py.
