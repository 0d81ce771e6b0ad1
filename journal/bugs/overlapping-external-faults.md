# The first `fault end` ended two overlapping faults (O24)

**Found by:** an independent tester (a model).

**Symptom:** With two `fault begin` commands for one server, the heal window started at the first
`fault end`, and a correct store got findings. A server whose name is a number was taken for the
server with that index.

**Cause:** Open external faults were not counted per server.

**Fix:** Each `begin` needs its own `end`. The event records the ID of the ending request, so a
retried request counts once. A name has priority over an index.

**Cost:** A script that sent one `end` for several `begin` commands must now send one for each.

**Test:** `tests/coordinator/test_external_faults.py`.
