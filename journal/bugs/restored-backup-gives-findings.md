# An outdated copy of an output directory gave false findings

**Found by.** Two independent testers (models).

**How it showed.** A stopped run was backed up, resumed, and restored; `finish` then failed a correct store.
After a rename, both a directory and its copy were accepted, and `clean` of one deleted the files that the
other had continued.

**Cause.** Everything that showed how far the run had come was inside the directory, and a copy was recognized
only while the original was at its first path.

**Fix.** `owner.json` has a generation, which grows before and after each command that writes to the store.
The latest one is also recorded under `$XDG_STATE_HOME/stamphunt/`, and a directory with an older one is
refused. A copy that is used on another machine or by another user [needs `--moved`](restored-copy-without-a-counter.md).

**Test.** `test_restored_backup_is_refused_once_the_files_have_changed` and
`test_only_one_of_a_renamed_directory_and_its_copy_stays_usable` in `tests/end_to_end/test_ownership.py`.

**Cost.** One file of 21 bytes stays in that directory for each run on an external store.
