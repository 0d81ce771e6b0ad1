# `status` of a cluster file showed the last `verify`

**Found by.** An independent tester (a model).

**How it showed.** After a failed run and a passing `verify`, `status cluster.toml` exited with 0.

**Cause.** Each verification replaced the run's status in etcd. A verdict that was amended after the history was saved
never got there.

**Fix.** A verification publishes only a failure. The command publishes the output directory's status before a
verification, and at its own end.

**Cost.** The cluster file no longer shows the progress of a passing `verify`.

**Test.** `test_cluster_status_keeps_the_failure_of_a_verification`.
