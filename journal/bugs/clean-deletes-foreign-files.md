# `clean` deleted another run's files

**Found by.** An independent tester (a model).

**How it showed.** Given a stopped continuation, a copy, `verify/` or a bundle, `clean` removed the store's
files of the run that still used them.

**Cause.** Any directory with a `run.json` counted as the owner of the files that it names.

**Fix.** A run records its directory's identity in `owner.json`, and `clean` refuses any other directory. A
continuation owns the files only once it has verified them. This was in place before the other fixes of
`clean`, and the first scripts confirm it.

**Test.** `test_clean_removes_only_what_its_directory_owns` in `tests/end_to_end/test_ownership.py`.
