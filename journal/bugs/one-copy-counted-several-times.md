# One copy counted as several on CephFS and MooseFS

**Found by** an independent tester (a model).

**Symptom.** With an `osd_template` without `{id}`, or one directory listed for several chunkservers, a
changed byte on a replica passed.

**Cause.** `cephfs` did not compare its servers' directories, and `moosefs` compared only the smallest
path of each.

**Fix.** Both use `require_own_directories`, which compares all pairs on one machine. The run is refused
with exit code 2.

**Test.** `test_osds_must_not_share_a_directory` and `test_chunkservers_must_not_share_any_directory` in
`tests/targets/test_set_up_errors.py`.
