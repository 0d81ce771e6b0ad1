# Scripted files that were lost after their read-back passed

**Found by:** independent testers (models).

**Symptom:** A store deleted every scripted file at the first closing probe. Another lost their names
in a fault during those probes, and kept the copies. Both runs passed.

**Cause:** The last comparison read only copies. A file for which the store names no server has none,
and a lost name does not show in them.

**Fix:** The scripted files are read back again if one has no server, or if a fault has followed the
start of their read-back. Cost: a cache window and a read-back each time.

**Test:** `LateUnplacedFileLossStore` and `lose_names` in `tests/independent/test_last_comparison.py`,
and `test_scripted_files_are_read_back_after_a_late_fault` in
`tests/independent/test_late_store_changes.py`.
