# `clean` of a copy of an earlier release's run deleted the original's files

**Found by.** An independent tester (a model).

**How it showed.** `clean` of a `cp -a` copy exited with 0, and `verify` of the original then failed.

**Cause.** Those directories have no `owner.json`, and such a copy has the same names, contents and
modification times as its original.

**Fix.** Such a directory is a copy if it or its lock file was born after the wall clock time of its last status, or
after the modification of `run.json`. A rename or `chown` keeps the birth time. Without birth times, the oldest change time of its
entries stands in. Every command that uses the store refuses a copy, because `verify` of one gave false findings once the
original was continued. `--moved` accepts a directory that was moved to another disk, and `finish` applies it to a campaign's runs.

All copies share one [generation counter](restored-backup-gives-findings.md), named by the run ID. So once one
has changed the files, the others are refused even with `--moved`.

**Cost.** A moved directory of an earlier release needs `--moved` once. So does an original after `chown -R`, on a file
system without birth times.

**What failed.** Refusing every such directory would make earlier runs impossible to clean. No file in one names its
path, so the original cannot be looked for. The birth time of `run.json` refuses originals, because `verify` replaces it.

**Test.** `tests/independent/test_copied_directories.py` and `tests/deployment/test_directory_identity.py`.
