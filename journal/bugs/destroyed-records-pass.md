# A run passed although journal records were destroyed (C9, R7)

**Found by:** two independent testers (models).

**Symptom:** All copies of records that the judges had already read were destroyed. The run passed
with an incomplete history.

**Cause:** Only the judges reported lost records. The gaps that the archive found later did not
reach the verdict.

**Fix:** `amend_verdict` turns `pass` into `inconclusive` if the archive has gaps.

**Test:** `test_records_that_are_destroyed_after_they_were_judged_rule_out_a_pass` in
`tests/end_to_end/test_archive.py`.
