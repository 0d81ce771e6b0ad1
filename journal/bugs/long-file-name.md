# One `stat` of a 256-byte name crashed two reference servers

**Found by:** an independent tester (a model).

**Symptom:** The primary ended with ENAMETOOLONG, and so did the next one when the request was
repeated.

**Cause:** The server passed the name to its own file system, and takes any I/O error as fatal.

**Fix:** `check_paths` refuses what a replica's file system would refuse. This was part of an
earlier change.

**Test:** The table of invalid names in `tests/filestore/test_file_operations.py`.
