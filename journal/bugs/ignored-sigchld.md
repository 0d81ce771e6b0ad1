# Failed hooks counted as carried out if SIGCHLD was ignored

**Found by:** an independent tester (a model).

**Symptom:** Started by a parent that ignores SIGCHLD, stamphunt took hooks that exited with code 1
for faults, wrote `pass`, and then crashed with `ChildProcessError`.

**Cause:** `exec` keeps an ignored signal. The kernel then reaps children itself, and `subprocess`
reports exit code 0 for them.

**Fix:** The entry point restores the default disposition.

**Test:** `test_failed_hook_is_noticed_although_the_parent_ignores_sigchld` in
`tests/end_to_end/test_fault_outcomes.py`.
