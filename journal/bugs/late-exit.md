# A server that exited slowly after an injected error stayed down

**Found by:** an independent tester (a model).

**Symptom:** A correct server needed 3 s to exit after EIO. Its fault had ended by then, nothing
restarted it, and the run failed with `replica_mismatch`. An exit on ENOSPC during `fill_disk` was
not noticed either.

**Cause:** The agent looked for an exit once, 2 s after the error, and only for `syscall_fault`.

**Fix:** It looks at the end of both actions, and goes on watching for the hooks' timeout. It
restarts a server that exits in that time, and reports a crash, which opens a heal window. It does
not after a `command` on its machine, which may stop a server on purpose. Keeping the fault open for
that long instead would have idled the generator after every harmless error.

**Test:** `test_server_that_exits_slowly_after_an_injected_error_is_restarted` in
`tests/independent/test_described_servers.py`, and
`test_server_that_exits_after_a_full_disk_is_restarted_unless_a_command_ran` in
`tests/faults/test_described_servers.py`.
