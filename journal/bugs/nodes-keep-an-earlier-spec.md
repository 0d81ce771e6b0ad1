# Cluster nodes kept the previous command's scenario

**Found by.** An independent tester (a model).

**How it showed.** A continuation with other mounts was killed in its verification. `verify` of the earlier run then read those mounts,
and passed a damaged store. The reverse order gave false findings. A client machine that was cut off in one run took part in its
continuation with the old faults and contract.

**Cause.** A node restarts its agent only if the announcement changes. A continuation keeps the run ID, and the announcement's checksum
covered only the endpoints.

**Fix.** The checksum covers the whole `RunSpec`. It also replaces the run ID in the token of a cluster's connections, because a node
needs a second or more to notice an announcement, and its old processes would answer meanwhile. A check for leftover faults restores
the `RunSpec` in etcd together with the announcement.

**Cost.** Each process of a cluster encodes the `RunSpec` twice at its start.

**Test.** `test_verify_does_not_use_the_mounts_of_a_killed_continuation`.

**Cost of the checksum.** An independent tester (a model) found that a datetime with a UTC offset in `[target]` changed it on the way to the
nodes, which would then have rejected every connection. The spec is now announced as run.json has it. See tests/deployment/test_announcement.py.
