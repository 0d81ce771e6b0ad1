# A mount beyond `client_count` was never checked

**Found by** an independent tester (a model).

**Symptom.** With two clients, an empty tmpfs as the third mount passed.

**Cause.** The number of routes was limited to the clients and the hosts.

**Fix.** There are at least as many routes as mounts, so the preflight check, the size check and the
closing probes use each one.

**Test.** `test_mount_beyond_the_client_count_is_checked` in `tests/targets/test_set_up_errors.py`.
