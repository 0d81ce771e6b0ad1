# Sectors of a write that was then refused counted as a legal mix

**Found by** an independent tester (a model).

**Symptom.** Under `regular`, a store made the first sectors of a write visible, rolled them back and
refused the write. 60 to 76 reads returned those sectors, and the run passed.

**Cause.** The judge accepted the mix while the write was open, and kept no record of it. At the refusal
it tested only OBSERVED, which a read of the whole stamp sets.

**Fix.** An accepted mix sets PARTLY_OBSERVED on each unacknowledged write of which it has a whole payload
word, and the outcome index keeps the first such read. A refusal of a marked write is a
`refused_write_applied` with that read and its bytes. The flag shares the bit of REVERTIBLE, which only
`linearizable` sets, so rows, tombstones and checkpoints keep their format. The tester's run now fails with
18 findings.

**Rejected.** OBSERVED would also order the write: a mix does not show that the write has landed. A stop of
the kernel at every refusal would cost a Python call per refused block. A stamp in a sector's header is no
proof, because a split inside it can join two stamps to a third one.

**Cost.** One entry of the outcome index, 66 bytes, for each write that a mix contained.

**Limit.** A mix with no whole payload word of the write, such as its first 39 bytes, is still accepted.

**Tests.** `test_refusal_of_a_write_that_a_mix_contains` and `test_mix_does_not_order_a_write` in
`tests/judge/test_judge_cases.py`.
