# etcd restored from a backup gave false findings (F3)

**Found by:** an independent tester (a model).

**Symptom:** After a restore of etcd, `--resume` reused writer IDs, and a correct store got
findings.

**Cause:** Nothing outside etcd recorded how far its content had advanced within a phase.

**Fix:** The version of the run's heartbeat key is saved in the output directory, and
`metadata/rollback.py` refuses a metadata store with an older one. The command exits with 2 and
names the cause.

That missed a backup from the last second, because processes on all machines write to etcd. So each process now
syncs the revision of its change to a local file before it acts on the change (`metadata/machine_changes.py`).
Comparing it with etcd's current revision was rejected, since any write after the restore raises that. Each
transaction rewrites one key per machine instead, and only if that key is not behind the files.

**Cost:** One write and one sync per second. Each etcd transaction has one more put, and waits for one local
`fdatasync`. Each machine that has written reads one key every 5 s. History nodes write to etcd when they restart, also
after the run's end, which outdates earlier backups.

**Limit:** A change is not recorded if the machine's disk is full, or if the sync takes over 0.5 s and the machine
crashes before it ends. A machine that never returns cannot report its changes.

**Tests:** `test_etcd_backup_from_the_current_phase_is_refused` and
`test_etcd_backup_from_after_the_last_heartbeat_is_refused`. The second one first wrote to an in-memory store directly,
which no fix could observe. It now uses real etcd and the client of a run's process.
