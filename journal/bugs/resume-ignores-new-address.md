# `--resume` ignored a changed `coordinator.address`

**Found by** a model that read the code. The test then reproduced it.

**Symptom.** A run could not be resumed once its coordinator's machine had another address.

**Cause.** The endpoints were computed once, and then read from `run.json`.

**Fix.** Each resumption and verification computes them from the cluster file, by machine name. The announcement has
their checksum, so that the other machines load them too.

**Cost.** After a change, all machines restart their processes.

**Test.** `test_run_resumes_at_a_changed_coordinator_address`.
