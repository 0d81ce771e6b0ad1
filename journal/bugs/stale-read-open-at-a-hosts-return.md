# A slow stale read went unjudged if it was open when the writer's dropped host returned

**Found by** an independent tester (a model).

**How it showed.** The relay of host 0 was paused for 13 s while its clients went on writing. Five reads of host 1 began
0.2 to 0.7 s after such an acknowledgement, and returned the older content 4 s after the relay was back. The run passed,
although `check` of its export reported all five. Replies that came before the relay's return were reported.

**Cause.** The late acknowledgement was replayed once, when the log had no result for the read. The result then went only to
the first judge, which had opened the read while the write was open. No judge saw both.

**Fix.** When a batch brings late outcomes, the stage marks the open reads of their blocks that began after them. The result of
a marked read goes to the first judge as before, and also requests another replay of its blocks. The request has no operation
or content, so the read is counted once, and the replay takes it only together with the write that it returned.
The mark is a new value of an existing field and depends only on the log, so checkpoints keep their layout.

**Cost.** One scan of the open operations for each batch with a late outcome, and a replay for the marked reads. Not measured.

**Still open,** each with an expected failure in tests/judge/ordering/test_slow_path.py. No fix was tried.

- A read that begins after the host's return, and before the first judge has retired a version that the replay proved overwritten,
  may return that version unreported if its result follows the replay. It was not open at the return, so it has no mark.
- Under `linearizable`, one wrong read can be a `reverted_write` for the first judge and a stale read for the replay. Both are true,
  and both are reported: the tester's case gives 6 findings for 5 reads. So do replies that precede the return, which get no mark.

**Test.** `test_stale_read_that_is_open_at_a_late_acknowledgement_is_reported` in tests/judge/ordering/test_slow_path.py has
two legal reads beside the stale one, and runs with and without checkpoints.
