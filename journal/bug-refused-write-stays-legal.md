# A refused write that a read had returned became the only legal content

**Found by** an independent tester (a model).

**Symptom.** Under `linearizable`, a read returned a running write, which the store then refused.

- If the store rolled the write back, the audit reported 18 `stale_read` on correct replicas.
- If the store kept it, and the waiver covered only `source = "read"`, the run passed.
- In both models, the finding of the read had no `request`.

**Cause.** The read made the write saved, which expired its predecessors, and `refuse_write` kept a saved
version. The violation is found at the refusal, so it names no reader.

**Fix.** A refusal retires the write, and `restore_predecessors` computes the expiry of the versions that it
had replaced from the other saved versions. They are still in the heap, because a version is not retired
while its successor can land. The investigator takes the request from the last read of the content before
the outcome, also for the `lost_write` that an acknowledgement proves.

**What failed.** The first version skipped retired versions. Their old expiry stopped `expire_predecessors`
early, and 7 of 12,000 random histories kept too many legal contents.

**Open.** A retired version cannot be restored. That matters if the refusal follows the write's fence, or if
a later write was acknowledged before it and overlapped the predecessor (1 of 12,000 histories, with 3,479 such
refusals). Both need a store that exposes a refused write, and that is reported. Keeping the versions
would change the rows of the block index and the retirement in correct runs, so it was not tried.
`tests/judge/test_known_limits.py` has both cases.

**Tests.** `test_refusal_after_a_read_restores_the_old_content`, `test_restored_content_expires_again`,
`test_reads_of_a_refused_write_order_nothing` (against the oracle), and
`test_refusal_names_the_request_of_the_earlier_read`.
