# `--continue-from` ran no preflight check

**Found by.** Two independent testers (models).

**How it showed.** With a mount that had a cache or showed a clone, the continuation reported findings on a
correct store, and neither directory could be continued. A new run was refused.

**Cause.** A continuation began in the phase `prefill`, behind the step that has the check.

**Fix.** It begins in `starting`. The check neither creates nor removes files there, and writes only to the
probe file. A refused continuation owns the files, and can be resumed, or continued with another scenario.
Merely running the check was not enough: it took the earlier run's stamps on a clone for late writes of an
interrupted check, so those are now illegal.

**Test.** `test_refused_continuation_keeps_the_files_and_can_be_continued` in
`tests/end_to_end/test_ownership.py`.
