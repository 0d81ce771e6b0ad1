# A replay took minutes to pass lost history

**Found by** the durations of CI: `test_lost_history_is_inconclusive_and_causes_no_finding` took 259 s instead of 27 s, and passed.

**Symptom.** After all history nodes had lost their disks, `CLOSE_WRITERS` gave up after 246 s, and the run stopped before its final audit.

**Cause.** A log continues 2^36 positions after a lost open segment. The replay for late outcomes asked the journal for each 65,536 of them.

**Fix.** It continues at the end of the gap, which the first answer names.

**Test.** That test now also requires the phase `done`.
