# Every short reply is a read of its own

**Problem.** The history had one result per request, but a read can have many replies. Five fixes
([1](bugs/block-joined-from-short-reads.md), [2](bugs/unjudged-pieces.md), [3](bugs/short-read-lost-by-a-kill.md)) made the
session guess which bytes to pass on: 16 repeated reads, three paddings, a second version, and a timer of 50 ms. Three expected
failures showed what that still hid: a third version, a flipped bit in a piece's last word, and a piece before a kill.

**Cause.** The session has no history, so it cannot tell a legal piece from a wrong one.

**Design.** The session knows no stamps. It hands each short reply to `IoBatch.on_short_reply`, and waits. The judge completes a
piece that identifies no version with the legal versions that match its first and its last bytes longest. That block is legal
exactly if the piece is, so the rules for whole blocks apply unchanged.

| Question | Chosen | Rejected |
|---|---|---|
| IDs of replies | A counter over the writer's odd sequences, which no call uses | A wider stride changes what write fences void. The top of the sequence space would raise `LAST_SEQUENCE`, which separates stale from foreign stamps |
| Marking a piece | Defect 0 in its content ID, and its offset in the payload. History format 3 | A filler pattern in the block can equal a corrupt byte. A `CORRUPT` ID is a false finding if the payload of a legal piece is lost |
| Space in the spool | One reply's events are never reserved, and a reply waits for them | Reserving for each call has no bound. Without that margin, calls that hold all reservations wait for each other |
| Identifying a version | From 48 bytes, where a second word confirms the first | From one word, as before: a mix or a flipped bit in it decodes to some stamp |
| A joined block | In the load, the version of a piece. In the read-back, its bytes | Its bytes in the load gave false findings. A version in the read-back would hide a stored mix of two legal versions that is split at its joint |
| Replies of the read-back | Judged separately only if the result lacks their bytes | Judging all of them sends the whole read-back of such a store through the coordinator |

**Limits.** A kill between a reply and its event loses the reply, as for a whole read. A piece whose payload is lost counts as
`bytes_lost`. A stale piece of under 48 bytes is a `corrupt_block`. The preflight check ignores a wrong one, because a late
probe may return a stamp that it does not know. A replay looks for the write of such a piece in 64 earlier pages of its block.

**Only tiny pieces.** A correct store whose replies were all under 48 bytes was `inconclusive`. The first guess was the reads inside which a write
landed: no piece named a version, so they counted as failed. Their result is now the last version that fills 48 consecutive bytes of the joined
block. Two words confirm it as in one piece, so some reply has returned it during the request. A real run showed the larger cause: under
`regular`, the relay took each piece for mixed bytes and read its block again, which gave more pieces and starved the writes.
Pieces no longer cause a repetition. A mix whose pieces are all tiny therefore waits for the next ordinary read, or for the audit.

| One run of 10 s each: replies of 40 bytes, 32 blocks of 512 bytes | Writes issued, of 600 | Failed reads | Verdict |
|---|---|---|---|
| Before | 30 | 3 | `inconclusive` |
| Only the joined version | 39 | 0 | `inconclusive` |
| Only without repetitions | about 545 | 8 | `pass` |
| Both | about 545 | 0 | `pass` |

**Late replies.** The read-back and the preflight check closed sessions with outstanding requests, and only a `ThreadedSession`
was sure to report those. A contract test cannot make a real store reply late, so `DrainingSession` postpones the close.
`test_hung_mount_gets_a_bounded_number_of_reads` failed once on a busy machine, with 136 reads. By reading, concurrent scans could
all pass the limit on hung reads before any had submitted. The check now directly precedes a scan's first submission.

**Cost.** None on whole replies. Three alternating runs on a busy machine, before and after:

| CPU time, in µs | Before | After |
|---|---|---|
| `ThreadedSession`, one read of a client that does nothing | 4.71, 4.91, 4.92 | 3.65, 3.59, 3.74 |
| `benchmarks.workload peak`, client per block write | 2.82, 2.60, 2.88 | 3.28, 2.74, 2.55 |
| `benchmarks.workload rated`, the same | 16.8, 15.4, 14.8 | 15.5, 14.9, 17.6 |

A short reply costs a round trip to the event loop, and its whole blocks count as two reads.

**Replaced tests.** `tests/targets/test_joined_blocks.py` asserted the session's padding and `further_contents`.
`tests/targets/test_short_replies.py` gives the same reply sequences to the judge, and asserts its violations under both
models. The cases of the 16 repeated reads went with those reads. A stored mix that is split at its joint is now reported as
two contradicting reads. A partial block is judged, so it is no `incomplete_read` in `tests/targets/test_file_checks.py`.
`tests/independent/short_reads` is unchanged.
