# `clean` succeeded although files remained

**Found by** a model, from reading the code. It was shown with an injected error.

**Symptom.** If the store listed a name but answered its `unlink` with `ENOENT`, `remove_files` left the directory and raised nothing.

**Cause.** That error is ignored, because another mount may have cached a removed name.

**Fix.** An `rmdir` follows, which fails if the directory is not empty.

**Test.** `tests/targets/test_remove_files.py`.
