# Sectors of a write that was then refused counted as a legal mix

**Found by** an independent tester (a model).

**Symptom.** Under `regular`, a store made the first sectors of a write visible, rolled them back and
refused the write. 60 to 76 reads returned those sectors, and the run passed.

**Cause.** The judge accepted the mix while the write was open, and kept no record of it. At the refusal
it tested only OBSERVED, which a read of the whole stamp sets.

**Fix.** An accepted mix sets PARTLY_OBSERVED on each unacknowledged write of which it has a whole payload
word, and the judge keeps the first such read for the latest 16,384 writes. A refusal of a marked write is a
`refused_write_applied` with that read and its bytes. The flag shares the bit of REVERTIBLE, which only
`linearizable` sets, so rows and tombstones keep their format. The checkpoint gets one optional field.
`export` gives the reported read the refused write's value, so that `check` of the export fails too. The
tester's run now fails with 18 findings.

**Rejected.** OBSERVED would also order the write: a mix does not show that the write has landed. A stop of
the kernel at every refusal would cost a Python call per refused block. A stamp in a sector's header is no
proof, because a split inside it can join two stamps to a third one.

**What failed.** The first version kept the reads in the outcome index, which then grew in correct runs, and
left `export` unchanged. Two tests of `tests/archive/test_saved.py` showed both.

**Limits.** A mix with no whole payload word of the write, such as its first 39 bytes, is still accepted. If the
read has been evicted, the finding names no read, and the export lacks it.

**Tests.** `test_refusal_of_a_write_that_a_mix_contains` and `test_mix_does_not_order_a_write` in
`tests/judge/test_judge_cases.py`.
