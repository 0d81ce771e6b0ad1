# A described server counted as back before it listened

**Found by:** an independent tester (a model).

**Symptom:** A server that recovers for 5 s got over 200 `late_heal` findings after one `kill`, if
stamphunt had started it, after `--resume`, or if it listens only on a Unix socket. A restart that
failed at once counted as back too.

**Cause:** A start waited only if TCP listeners had been recorded, and they were recorded before a
new process had any.

**Fix:** A start waits for a listener, TCP or Unix, unless the server was seen to run without one.
Listeners are also recorded just before a fault that may stop the server. A server that was never
seen to run, never listens and has no `ready` hook now delays its first start by the hooks' timeout.

**Test:** `test_server_that_the_run_started_is_back_only_when_it_listens` in
`tests/independent/test_described_servers.py`, and
`test_server_that_was_down_when_the_agent_died_is_back_only_when_it_listens` in
`tests/faults/test_described_servers.py`.
