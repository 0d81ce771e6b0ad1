# A brick that was listed as a mount passed the preflight check

**Found by** an independent tester (a model).

**Symptom.** With `posix` on GlusterFS, that mistake gave hundreds of findings instead of exit code 2.

**Cause.** The check looked on the replicas only for the writes of client 0.

**Fix.** Every other route writes one sample block too. Comparing the paths was rejected: on a cluster, one
path can name different directories on a client and a server. Cost: one write per route, in turn.

**Test.** `test_brick_that_is_listed_as_a_mount_is_refused` in
`tests/independent/test_gluster_absent_files.py`, on a real volume.
