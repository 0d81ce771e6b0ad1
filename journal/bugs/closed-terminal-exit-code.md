# A closed terminal gave exit code 4

**Found by.** An independent tester (a model).

**How it showed.** A failed run whose terminal was closed exited with 4 instead of 1.

**Cause.** A write to a closed terminal fails with EIO, and only EPIPE was handled.

**Fix.** EIO on a character device ends the output quietly too. On a regular file it is still an error.

**Test.** `test_closed_terminal_keeps_the_exit_code` in `tests/end_to_end/test_stopped_runs.py`.
