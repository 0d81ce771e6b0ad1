# Wrong replies to the block read-back were excused or dropped

**Found by** an independent tester (a model).

**Symptom.** Three ways to pass: random bytes on a block with a failed write, a corrupt reply to the
read of the file size check, and a corrupt reply that came after the read's timeout.

**Cause.** Any corrupt content counted as a landing write. The size check and the timeout discarded the
bytes.

**Fix.** Already fixed. `select_wrong_replies` excuses only a mix of legal stamps. Each client host
spools every reply, and `judge_late_reads` judges those that no comparison has covered. The tester's
three cases were run again, and fail.

**Test.** `test_unknown_write_excuses_only_a_mix_in_the_read_back` and
`test_wrong_reply_after_the_read_back_timeout_is_reported` in
`tests/audit/scheduler/test_closing_order.py`.
