# A hook's password reached the bundle, and its output had no limit

**Found by:** an independent tester (a model).

**Symptom:** A password in a hook's command line was in `logs/agent.log`, and so in the bundle. A
hook that ran `yes` filled the disk of the temporary directory.

**Cause:** The command line was logged, and the output went to a temporary file.

**Fix:** Logs and errors name a hook by its key. The output goes through a pipe, of which the last
MiB is kept. This was part of an earlier change.

**Test:** `test_command_line_of_a_hook_is_in_no_error_or_log` and
`test_large_output_is_stored_on_no_disk_and_keeps_its_end` in `tests/faults/test_commands.py`.
