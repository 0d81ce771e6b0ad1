# The first blocks of a short read were lost if the client was killed during the remainder

[Short replies](../short-replies.md) has replaced this fix, and closed its limits.

**Found by** an independent tester (a model).

**Symptom.** A read of several blocks returned one corrupt block. The call for the remainder took 8 s, and the client was killed after
4 s. The verdict was `pass`.

**Cause.** A `ThreadedSession` continues a short read in its thread, and reports the request only after the last call. Until then the
blocks were only in the buffer.

**Fix.** Before each further call, the session passes the whole blocks so far to the client (`PartialReadListener`). If the read is
still outstanding 50 ms later, the client records them as a second read during the call, with the call's spare sequence. That covers
stale blocks as well as corrupt ones. No block gets two results with that sequence: blocks that can have `further_contents` are left
out, and a `wrong_size` observation moves to the last block.

**Rejected.** Ending the read at an invalid block misses stale blocks, and makes the remainder fail after a legal mix. Recording at the
timeout misses any earlier kill.

**Cost.** Such blocks count twice if the read completes, and their second read is judged by replay. A correct store that answered every
read with one block per 0.3 s, under writes and a kill, passed with no unchecked read under `linearizable` and `regular`.

**Still open.** A kill still loses a reply of its last 50 ms, a partial block, and a block that was joined from several replies or
differed when it was read again. The acknowledged part of a short write becomes `unknown`, as any running write does.

**Test.** `test_first_block_is_journaled_before_the_remainder_returns` in tests/workload/test_partial_reads.py.

`test_corrupt_piece_is_journaled_if_its_client_is_killed`, an expected failure, shows what remains.
