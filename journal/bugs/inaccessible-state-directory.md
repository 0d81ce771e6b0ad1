# Commands crashed without a home directory

**Found by.** An independent tester (a model).

**How it showed.** With `HOME=/dev/null`, `verify`, `clean` and `--resume` exited with 4.

**Cause.** Writing the generation tolerated an inaccessible state directory, but reading it did not.

**Fix.** Reading tolerates it too.

**Test.** `tests/independent/test_crashed_directories.py`.
