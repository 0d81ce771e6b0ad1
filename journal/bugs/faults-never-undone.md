# A campaign and `verify` left faults in place

**Found by.** An independent tester (a model).

**How it showed.** A campaign started the next seed while the server of a crashed run was down. `verify`
without `--host-config` recorded a stuck fault as undone without running a hook, and `finish` did nothing
about it.

**Cause.** Only the start of an agent undoes leftover faults. A campaign and `finish` of a complete run
started none, and `verify` did not check that it had the hooks.

**Fix.** A campaign resumes such a run at once, and stops with an error if a fault remains. `finish` starts
the agent if a fault is left. `verify` then checks the hooks as `run` does.

**Test.** The first three tests of `tests/end_to_end/test_leftover_faults.py`.
