# An injected bug gave a damaged block a valid checksum

**Found by** CI, once.

**Symptom.** A default run with `--bug bit_rot` had an `unreadable_block` on an injected block. Its test requires found bytes
in every finding.

**Cause.** The finding was true. `bit_rot` struck during a `transient` fault on all three replicas, and stored the damaged
prefix with a valid checksum. The repair copied that block to the others. The end of the fault then restored the prefixes, so
every checksum was wrong for good.

**Fix.** `bit_rot`, `torn_write`, `misdirected_write` and `reverse_heal` store old content again, so they spare a block that
fails its checksum. The test is unchanged.

The window bugs read unverified bytes too. By reading their code, those bytes reach only replies and the injection log, and
never a disk, so they need no such guard.

**Test.** `test_bug_stores_no_damaged_block_again` in `tests/filestore/test_bugs.py`.
