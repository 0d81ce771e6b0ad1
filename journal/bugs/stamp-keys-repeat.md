# Repeated stamp keys caused false findings in long runs

**Found by** an independent tester (a model), from reading the code.

**How it showed.** After 17.2 million calls of one client, a relay was paused for 15 s. A correct store got
10 `stale_read` findings and 1 `foreign_block`.

**Cause.** The operation index keeps 16 bits of a stamp's writer and 28 bits of its sequence. The key repeats
after 2^24 calls, and for writer IDs that are 65,536 apart. `find_stamp_pages` stopped one run after any
intent with the key. If that intent was a newer write's, the slow path replayed a read without its write.

**Fix.** A lookup of a stamp searches every run of the index. A collision now only adds a page that the
caller finds useless. The format is unchanged, and the bit that marked an intent is ignored.

**Cost.** One more search for each older run of the index, for findings and for the slow path only.

**Test.** `test_stamp_is_found_behind_a_newer_write_with_the_same_key` in
tests/judge/operation_index/test_index.py.
