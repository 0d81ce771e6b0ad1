# A hook outlived stamphunt and its own timeout

**Found by:** two independent testers (models).

**Symptom:** After a SIGKILL of `stamphunt run`, a running hook went on. A `kill` hook stopped its
server after `--resume` had restarted it, and a correct store got 353 `replica_mismatch` findings.

**Cause:** Hooks run in a session of their own, so that Ctrl-C does not interrupt them, and only the
agent enforced their timeout. The `resume` and `reconnect` hooks that run after the agent's death
had no timeout at all.

**Fix:** Each command has a guard: a shell that kills its process group when a pipe from the agent
closes. The command writes its process ID to that pipe before it starts, so there is no unguarded
moment. Daemons of a hook that has returned are left alone. Hooks that run after the agent's death
run under `timeout`. A parent death signal was not used: it reaches only the hook's first process.

**Test:** `test_hook_and_its_children_end_when_the_agent_is_killed`,
`test_hook_that_runs_after_the_agents_death_ends_at_its_timeout` and
`test_daemon_of_a_finished_hook_survives_the_agent` in `tests/faults/test_commands.py`.

As with a timeout, the kill cannot reach what a hook has started in another session or on another
machine.
