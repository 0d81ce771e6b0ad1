# A replica that changed after its comparison passed

**Found by** three independent testers (models), one of them by reading the journal.

**Symptom.** Three ways. A move that lost writes completed just after the final audit, and `verify` of
the passing run failed. A fault was recorded during the closing probes, and the run passed with it still
open. A read-back that damages a copy was noticed only in the first 1 MiB of each part.

**Cause.** The audit's evidence was recorded once. Nothing looked at the placement, the faults or most
of the replicas afterwards.

**Fix.** After the closing probes, `FinalAudit` is repeated from its own states: all replicas are
compared again, and so are the copies of scripted files. It first waits for the moves that the table
reports as running, for at most `audit.final_timeout`. A later fault repeats it for the extents that
were hit, with their read-back. A fault that is recorded after the last repetition makes the verdict
`pending`. This replaces the 1 MiB sample.

Cost: every replica is read twice, so with three copies the final audit reads 7 times the data in place
of 4 times. A run with waived replica damage waits up to two more heal windows. An adapter that does not
report running moves gets only a new placement query.

**Test.** `tests/audit/scheduler/test_repetition.py`, and
`test_defective_store_fails[LargeReadsDamageCopy]` with real processes.
