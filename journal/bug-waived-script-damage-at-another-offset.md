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

**Further damage.** A verification identified known damage by the script alone, and the ledger dropped an audit's finding as a
duplicate of a read's. Such findings are now journaled, and damage that begins below the audited offset is new. So that a correct
run stays waived, the audit reports a copy again if another fault lowers that offset. See tests/findings/test_further_script_damage.py.

**Still open.** Further damage after the first wrong byte is waived: `test_further_script_damage_after_the_first_wrong_byte_is_not_waived`.
So may be damage of the script's other files or copies. That needs a digest of every damaged copy, but an answer retains only 8 KiB
of unknown bytes. If no audit followed the read, as in an interrupted run, all further damage is waived:
`test_further_damage_of_a_scripted_file_is_not_waived`. Its two findings are also those of unchanged damage, as in the failure above,
so no rule on findings separates the two.

**Test.** `test_scripted_file_inherits_an_action_at_another_offset` in tests/findings/test_inherited_damage.py.
