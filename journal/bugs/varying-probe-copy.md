# A copy of the probe file with varying corrupt bytes passed

**Found by:** an independent tester (a model).

**Symptom:** One copy began with 8 random bytes in every read, and the run passed.

**Cause:** Only equal contents confirmed each other. The block stayed undecided, and became an exemption.

**Fix:** All invalid contents of a copy that exists count as one result.

**Test:** `VaryingProbeCopyStore` in `tests/independent/test_last_comparison.py`.
