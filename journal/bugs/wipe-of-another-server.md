# `wipe_disk` deleted the data of a server that did not allow it

**Found by:** an independent tester (a model).

**Symptom:** A server with `allow_destructive` had, by mistake, the `data_directory` of one without.
The run was accepted, and the wipe emptied the running primary's directory.

**Cause:** The check for overlapping directories covered only victims that have `allow_destructive`.

**Fix:** Such a victim's directory is compared with that of every node on its machine.

**Test:** `test_wipe_of_another_servers_data_directory_is_refused` in
`tests/independent/test_described_servers.py`.
