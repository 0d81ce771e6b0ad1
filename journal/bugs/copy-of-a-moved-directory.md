# A copy of a moved directory was accepted

**Found by** an independent tester (a model), as a lead.

**Symptom.** After `--moved`, `verify` accepted a copy of the moved directory. When the moved directory was continued during that verification, the copy reported 32 false findings.

**Cause.** `owner.json` still named the deleted original, so every copy counted as a move.

**Fix.** `--moved` records the directory's own path and inode, if the original is gone and the directory is not outdated. Without the second condition, a repeated `--moved` would delete the commit marks that expose a snapshot.

**Limit.** Copies that still name the deleted original cannot see each other, as directory-ownership.md explains. Those are the copies from before the first `--moved`.

**Test.** `test_moved_directory_becomes_the_original`.
