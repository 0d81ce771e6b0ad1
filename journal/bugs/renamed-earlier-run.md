# A stopped continuation crashed after its earlier run was renamed

**Found by.** An independent tester (a model).

**How it showed.** `run --resume` exited with 4.

**Cause.** It opened the lock file below a dangling link.

**Fix.** It exits with 2, and names the directory and the remedy.

**Test.** `tests/independent/test_crashed_directories.py`.
