# A MooseFS chunk file with an outdated version counted as a copy

**Found by** an independent tester (a model).

**Symptom.** Two of a chunk's three files were renamed to an older version. `verify` passed, although MooseFS
rejected both after a restart.

**Cause.** If the master's version is absent, the reader takes the latest on the disk, and nothing compared the two.

**Fix.** The bytes are compared as before. The reader also reports another version than the master's, through
`describe_rejection`. That is a `replica_mismatch` for any extent of a data file, a scripted file or `probe`, after
the same checks for faults and moves as a recorded size. In `mfsmaster/chunks.c` of 3.0.117, the master lists a new
version before its chunkservers have it, but only a write or a truncation starts that change. These audits come a heal
window after the last one. In case a mount retries a write later, a data file's copy is inspected again after 1 s.
Cost: one `stat` per chunk file.

**What failed.** Two earlier fixes called such a copy absent after a further heal window. MooseFS replaced it within
that window, so `verify` still passed, and wrong bytes in it would have been hidden.

**Test.** `test_chunk_file_with_an_outdated_version_is_no_copy`, on a real store. Its earlier form required
`list_extents` to omit the file, which would leave its bytes unread.

The test once failed on a busy machine: `verify` reported `missing_replica`, because the master listed 1 of 3 copies.
That finding was right. The chunkservers' scrub had opened the renamed files first. Without a checker, the master
dropped two renamed copies within 7 s at the default `HDD_TEST_SPEED`, and not within 40 s at 0. The test now turns the scrub
off, and its assertions are unchanged. A speed of 1,000 did not reproduce the failure, probably because the file stays open.
