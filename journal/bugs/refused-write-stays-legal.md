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

**Retired predecessors.** That left two cases: the refusal follows the write's fence, or a later write was acknowledged
before it and overlapped the predecessor (1 of 12,000 histories). The audit then expected wrong content.

| Option | Result |
|---|---|
| Keep the predecessors until the next acknowledged write | Not built. It changes the rows of the block index and the counts of correct runs |
| A flag that makes the block undefined | Not built. Every reader of block states must know it, and any content passes |
| Restore the predecessors with their positions | Not built. A quiescent block forgets its positions, so a restored version could expire a newer one |
| Restore them without an order | Chosen |

A version that is retired while its successor has no final outcome is `REVERTIBLE`, and the outcome index lists it under
that successor. The refusal reinstates it like a fenced write that landed at any time until now. So it expires nothing,
and the block may allow too much until its next read or write, but never too little. No format changes. An older
checkpoint lacks the list, and keeps the old behavior for the versions that it had retired.

**Changed test.** The checkpoint of `test_format_1_checkpoint_continues_like_a_replay` contains this bug: block 15 holds
a write that was refused at position 548. The replay that it is compared with now also runs without the list up to the
checkpoint. All blocks, events and counts are still compared.

**Tests.** `test_refusal_after_a_read_restores_the_old_content`, `test_restored_content_expires_again`,
`test_refusal_after_the_write_fence_restores_the_old_content`, `test_refusal_of_a_retired_write_restores_a_concurrent_write`,
`test_refusal_names_the_request_of_the_earlier_read`, and against the oracle `test_reads_of_a_refused_write_order_nothing`
and `test_no_refusal_makes_a_legal_content_illegal`.
