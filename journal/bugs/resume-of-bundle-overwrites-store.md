# `--resume` on a bundle overwrote the store's files

**Found by.** An independent tester (a model).

**How it showed.** `finish` or `run --resume` on the unpacked bundle of a stopped run repeated the prefill.
The original run then reported 213 false findings in an undamaged file.

**Cause.** An absent or empty metadata store looked like a new run, although `verdict.json` showed the phase
`load`.

**Fix.** The commands check that the directory owns the files and has the nodes' data, and repeat that once
they hold its lock. The coordinator compares the metadata store's phase with that of the result files, which
also covers an emptied etcd. A refused command leaves the stopped run's verdict in place.

**Test.** `test_incomplete_directory_is_not_resumed` in `tests/end_to_end/test_stopped_runs.py`.
