# The read-back's replies reach the judge

**Problem.** Under `linearizable`, an unknown write that a client has read must stay. The read-back accepted any legal content and
told nobody. So if it alone returned such a write, and the store then reverted it, every later audit accepted the older content.
`test_read_back_of_unknown_writes.py` reproduced that, with and without a write fence.

| Option | Result |
|---|---|
| Journal the reply as a read without times | Unsound: the read is placed at its append, after any write in between |
| The same, with a check of the block between the read's begin and its result | Not built. A late outcome can still fall before the begin. The open read needs a writer, which the coordinator would close as dead |
| Journal the reads' begins before the scan | Not built. It needs the blocks in advance, and a scan that ends early leaves failed reads in the accounts |
| Read these blocks through the journal before the audit | Rejected: a read may repair a replica before its comparison |
| Remember the replies in the coordinator | Rejected: a successor and `verify` would lack them |
| **A message with the replies and their start generation, which the judge applies only to unchanged blocks** | Chosen |

The judge decides at the message's position, so a delayed or repeated append is harmless. If a late outcome falls between the read and the
message, the replay sees a changed block and ignores the reply. A first version also compared the versions' `applied` positions with the start
generation. Disabling that failed no test, because the first read of any other write changes the legal contents, so it was removed.

The replies are not counted as reads, and `explain` and `export` do not list them. A reply with the older content of a fenced write is
journaled, but decides nothing: that would mark most blocks with a timeout as changed during the final audit.

`verify` at first journaled no replies, so a write that only it had returned could be reverted before the next `verify` or continuation.
It appends the same message now (`test_simulated_verified_replies.py`).
