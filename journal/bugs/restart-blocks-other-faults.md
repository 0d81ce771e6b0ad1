# A restart on a full disk blocked the end of `fill_disk`

**Found by:** an independent tester (a model).

**Symptom:** A described server that needs space to start was restarted during a `fill_disk` of 3 s.
The disk stayed full until the hooks' timeout, the `kill` never ended, and the run was `pending`.

**Cause:** The restart held the node's lock, which the end of every other fault needs.

**Fix:** Starting a server has a lock of its own, so disks and links are restored meanwhile. A start
that fails is repeated while the node has another fault that will end.

**Test:** `test_full_disk_ends_while_a_server_cannot_start_on_it` in
`tests/independent/test_described_servers.py`.
