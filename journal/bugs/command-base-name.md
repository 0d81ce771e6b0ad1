# A fault killed another program with the same base name

**Found by:** an independent tester (a model).

**Symptom:** With `command = ["/x/new/filesrv", "1000"]`, a `kill` hit the process `/x/old/filesrv
1000`.

**Cause:** Only the base names of the programs were compared.

**Fix:** If `command` gives a path, the process must have been started with that path, or run the
file that it resolves to.

**Test:** `test_kill_does_not_hit_another_program_with_the_same_base_name` in
`tests/independent/test_described_servers.py`.
