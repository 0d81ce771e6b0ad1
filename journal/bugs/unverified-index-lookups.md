# A judge's lookup did not notice wrong bytes from its disk

Found by a model, from reading this journal.

**How it showed.** With one changed byte in a mapped segment, the judge expected a stamp that was never written. That is
a false finding. A changed Bloom filter or page key could hide a row in the same way.

**Cause.** A segment has one checksum, which was verified only at a restore and a merge. The kernel reads evicted pages again.

**Fix.** When a segment is created or opened, its page keys are copied to memory, with a checksum for each page of rows and each
128 bytes of the filter. Lookups and scans verify what they read. After a mismatch, the shard restarts from its checkpoint, as
after an I/O error. The file format is unchanged.

**Cost.** 0.3 bytes of memory per row. In an index of 5 million mapped rows, a batched lookup takes 0.47 µs per row found instead of
0.12 µs, and 0.045 µs per absent key instead of 0.010 µs, on one core of a busy machine.

**Tests.** tests/judge/test_changed_segments.py, which changes every word of a segment in turn.
