# A test store misdirected a read to a block that it had zeroed

**Found by** a repeated run of the slow tests.

**Symptom.** `test_defects_while_all_judges_are_paused_are_reported` expected a `misdirected_block` on block 307, and got
a `stale_read` of zeros.

**Cause.** The finding was right. The test's store served the preceding block, and another injected defect had just
zeroed block 306. Zeros carry no address.

**Fix.** The store serves the nearest block that no defect has hit. The expected findings are unchanged.

**Test.** `tests/independent/test_recorded_defects.py`.
