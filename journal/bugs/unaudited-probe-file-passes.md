# A run passed although the copies of the probe file were not audited

**Found by** an independent tester (a model).

**Symptom.** A fault that never ended, on a server that held only the file `probe`, gave `pass`. So did a copy of
`probe` that its scanner could not read, as on a failed disk of a MooseFS chunkserver.

**Cause.** The audit of that file could only report a finding or count an exemption, and it waited only for ended faults.

**Fix.** It waits `audit.final_timeout` for the open faults of the file's servers. Such a fault, a search that
keeps failing, or a block that stays undecided now makes the run `pending`, with the cause. An outage of the
checker's own services does not count towards these timeouts. Cost: such a run ends up to twice
`audit.final_timeout` later.

**Test.** `test_open_fault_of_a_server_with_only_the_probe_file_is_pending`, and the last two tests of
`tests/coordinator/test_probe_file_audit.py`.

**Regression.** Another tester's correct store stayed `pending`, because each query for the file's extents was cancelled after 10 s. A timeout
now doubles the next one, up to `audit.final_timeout` or 40 s: `test_slow_placement_query_for_the_probe_file_passes`.
