# Without a lasting state directory, a restored copy gave false findings

**Found by** an independent tester (a model).

**Symptom.** A run was backed up, continued, and restored. With an unwritable home directory, or a new one for each command,
`verify` and `--continue-from` of the restored copy reported 253 `lost_write` on a correct store. `clean --moved` deleted the
continuation's files.

**Cause.** A missing [generation counter](restored-backup-gives-findings.md) counted as "no later state".

**Fix.**

- If the state directory cannot be written, the counter is in `/dev/shm/`. Until a reboot, that refuses an older copy even with `--moved`.
- A copy whose counter is missing, or more than one behind, needs `--moved`. An original or a renamed directory does not.
- The inode alone does not show a copy: ext4 reuses it after `rm -r`, and a restore in place keeps it. So `owner.json` also has
  the birth time of the lock file. `chown -R` keeps that, unlike the change time.
- `campaign --resume` refuses such a copy before it starts a run, and accepts `--moved`. Otherwise its stopped runs would be `inconclusive`.

**Cost.** A pipeline that passes a directory between new containers needs `--moved`, or a shared `XDG_STATE_HOME`. `owner.json` has
one more optional field. Without a writable state directory, one page per run stays in `/dev/shm/` until a reboot.

**Replaced** by [the owner record](../directory-ownership.md), because in a new container `--moved` still accepted an older copy.

**Test.** `test_missing_state_directory.py`.
