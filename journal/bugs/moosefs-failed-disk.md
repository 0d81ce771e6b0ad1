# One failed disk of a MooseFS chunkserver left a healed store `pending`

**Found by** an independent tester (a model).

**Symptom.** The chunkserver went on with its other disk, and all chunks had three copies, but the run and
`verify` stayed `pending`.

**Cause.** The reader stopped listing at the first directory that failed, and kept the old listing of that
disk.

**Fix.** It lists all directories, and forgets what a failed one held. The failure is an error only for a
chunk that is in no other directory.

**Test.** `tests/independent/test_moosefs_failed_disk.py`, on the reader alone.
