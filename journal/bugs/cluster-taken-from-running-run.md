# `clean` or a second `run` took a running run's machines

**Found by.** An independent tester (a model).

**How it showed.** Two runs that started together were both admitted, and both failed. A run that started
during a slow `clean` lost its machines when `clean` announced the previous run again.

**Cause.** A command read the announcement in etcd, and later overwrote it. A run counted as alive only once
its agent listened, and `clean` never did.

**Fix.** `run`, `verify` and `clean` hold a lock for as long as they use the cluster. They all run on the
coordinator's machine, so it is an abstract socket, which the kernel releases after a crash. A
compare-and-swap alone was rejected: it cannot tell a run that is starting from one that has crashed.

**Test.** `tests/end_to_end/test_cluster_admission.py`.
