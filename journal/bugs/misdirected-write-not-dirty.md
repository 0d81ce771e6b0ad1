# A misdirected write left content that the injection log lacked

**Found by** CI, once.

**Symptom.** `test_bug_affects_only_logged_blocks[misdirected_write]` found replicas that differed on a logged block, but
none held the logged bytes.

**Cause.** From the logs and disks of that run: one injection wrote to the block on server 2. A second one, while server 2
was primary and server 1 was down, skipped a write of the same block. The injection removed the address from the change,
so it was not dirty, and server 1 returned with its zeros. The move's destination had zeros too, presumably from the
resynchronization after server 1 became primary. A disk that misdirects a write does not change the server's bookkeeping.

**Fix.** The injection rewrites the address with its old content, so a heal copies the logged bytes. The test is unchanged.

**Test.** `test_misdirected_write_keeps_its_address_in_the_change` in `tests/filestore/test_bugs.py`. The whole chain was
not reproduced.
