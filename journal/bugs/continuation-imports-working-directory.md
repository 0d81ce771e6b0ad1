# `--continue-from` imported Python files of the working directory

**Found by.** An independent tester (a model).

**How it showed.** A `random.py` there was executed, and the command failed.

**Cause.** The verification ran as `python -m` without `-P`.

**Fix.** It has `-P`, like the other child processes.

**Test.** `test_continuation_imports_nothing_from_the_working_directory`.
