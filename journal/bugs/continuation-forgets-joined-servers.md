# A continuation's faults missed a server that had joined earlier

**Found by.** An independent tester (a model).

**How it showed.** On GlusterFS, a run replaced a brick, and its continuation killed the replacement. It
reported 164 `replica_mismatch` and `late_heal` "after no fault".

**Cause.** The brick was both a planned server of the new run and a joined one of the old. The placement had
one index, and the fault the other.

**Fix.** Each run has its own list of joined servers.

**Test.** `test_server_that_joined_the_earlier_run_has_its_planned_index` in
`tests/coordinator/test_continuation_state.py`.
