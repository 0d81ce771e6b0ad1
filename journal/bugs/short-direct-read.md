# A short direct read counted as the end of a scripted file

Found by an independent tester (a model). No release had it.

**How it showed.** A correct FUSE store that ends reads at its chunk boundary, 100,000 bytes, got `wrong_size` findings.

**Cause.** To stay aligned, the read-back repeated the partial page. It got the same short read, and took that for the end.

**Fix.** An unaligned read then follows. Only no bytes, or the `EINVAL` of a file system that requires alignment, end the read.

**Test.** `test_short_direct_read_is_not_the_end_of_the_file` in tests/independent/test_partial_reads.py.
