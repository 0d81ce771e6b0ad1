# A scripted copy that was corrupt in every second read passed

**Found by:** an independent tester (a model).

**Symptom:** One server inverted a byte in every second read of its copies, and the run passed.

**Cause:** One correct read cleared a suspect.

**Fix:** After corrupt bytes, a recheck reads up to 16 times to see them again, as for blocks. A finding
still needs them throughout a heal window, so much rarer corruption can still be missed.

**Test:** `IntermittentScriptedCopyStore` in `tests/independent/test_last_comparison.py`.
