# A failed write could disappear after the load

Found by a model, from reading this journal.

**How it showed.** Under `regular`, clients read a failed write long after its heal window. The store then reverted it on all
replicas, and the run passed.

**Cause.** The audit accepts both contents, and the judge finds a change only between two journaled reads.

**Fix.** After the final audit, the judges list the blocks with several legal contents and a read after their last write fence.
If that read began after every heal window, a closing call reads the block again, and the existing rule for content changes
decides. If the block has moved since, a fault of any server counts. The samples that relate positions to run seconds
are saved, so this survives a restart of the coordinator.

Narrowing the legal contents for the audit was rejected: a later power loss makes the old content legal again.

**Cost.** One scan of the block index if the run had an unknown write, and one journaled read for each such block.

**Limit.** A run that ends `pending` makes no closing calls, and a later `verify` does not make up for them.

**Tests.** tests/coordinator/test_simulated_content_changes.py, in both directions.
