# `quick` sometimes passed with `--bug lost_truncation`

Found by an independent tester (a model).

**How it showed.** 2 of 8 runs with the default seed passed, after 1 and 4 injections. In the one that was examined, the
copies had equal sizes at the end, so the verdict was right: later steps had erased the damage.

**Cause.** The bug struck only if a file was shortened while one of its replicas was away. `quick` had halved its file steps,
and now spends some of its faults on links.

**Fix.** The bug now also strikes in the replay after a crash, like `lost_rename`. Six runs of the default seed then had 8 to 39
injections, and all failed, with findings only on injected scripts. Four runs before, on the same busy machine, had 1 to 7, and
one passed. That makes a pass rare, but not impossible.

Doubling the file steps again was tried: three of four runs still had only 3 to 7 injections.

**Test.** `test_replay_with_lost_truncation_keeps_a_file_long` in `tests/filestore/test_replayed_bugs.py`.
