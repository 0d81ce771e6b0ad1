# A read was lost if its client died in the size check

Found by an independent tester (a model).

**How it showed.** A read returned a corrupt byte, and the size check that stamphunt adds to one read in 32 then hung. The client was
killed 2 s later, and the run passed.

**Cause.** The request completed only after the size check, so the bytes were neither verified nor spooled.

**Fix.** The load checks the size before the read. A wrong size now waits for the read instead, but the final audit checks every
size on every mount again.

**Tests.** tests/independent/test_read_before_size_check.py, and `test_load_makes_no_call_after_a_read_has_returned` in
tests/targets/test_file_checks.py.
