# A continuation failed on a scripted file's waived damage

**Found by.** CI, in `test_only_the_earlier_runs_damage_is_waived`.

**How it showed.** The test emptied a scripted file while its script was still running. The script's own read reported the bytes of
step 9, which a waiver covered. The continuation's audit reported the same loss from step 2 on, unwaived.

**Cause.** Damage with another expected stamp counted as new, because a block with one has been rewritten. In a scripted file, that
stamp only depends on where the read began.

**What failed.** The first fix compared no stamps of scripted files. An independent tester (a model) then destroyed a file with one waived
byte during the continuation, which passed. The second fix missed that the verification's finding is dropped as a duplicate
(`test_damage_of_a_scripted_file_after_its_verification_is_not_waived`).

**Fix.** Only the stamp of a read's finding is not compared, and only until the continuation's verification has reported that file.

**Still open.** If a read found the damage, further damage before that verification is waived too:
`test_further_damage_of_a_scripted_file_is_not_waived`. A verification waives it even if the audit found the first damage, because
it identifies known damage by the script alone: `test_verification_waives_only_the_audited_script_damage`. Comparing offsets would
miss damage after the first wrong byte. A fix needs a saved digest of every damaged copy, and was not tried.

**Test.** `test_scripted_file_inherits_an_action_at_another_offset` in tests/findings/test_inherited_damage.py.
