# A continuation called a healthy etcd damaged after the machine list changed

**Found by** an independent tester (a model), in the fix for restored etcd backups. No release had it.

**Symptom.** A spare machine was removed from the cluster file. `--continue-from` then exited with 2: "the metadata
store is damaged: it has lost changes".

**Cause.** A machine's key in etcd had its index, but its version files are in the directory with its name. After a
shift, a machine compared its files with another machine's key.

**Fix.** The key has the machine's name.

**Test.** `test_run_continues_with_reordered_machines`.
