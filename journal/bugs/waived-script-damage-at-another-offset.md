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

**Digests.** Damage after the first wrong byte, or of the script's other files or copies, was still waived, and so was damage that was
repaired during its run and returned. A run or verification whose findings are all waived now saves a digest of each illegal answer that its
final audit and last comparison got from a reported script. An audit's finding with another digest is new damage. Equal answers are numbered
and name no server, so a further copy counts and a move does not. A run deletes the digests when it reports other damage of a script, so
that they cannot outlive their audit. Without digests, a longer range at the same offset now counts as new too.

**What failed.** The first version tied the digests to `continuation_index`. A continuation's verification already has the next index, and
ignored them. Reporting a copy again whenever its digest changes was rejected: findings cannot show a repair.

**Cost.** With a waiver's `action`, the last comparison also reads the reported scripts. There is one more metadata value, and findings
have the optional field `script.copy_digests`. A partial repair after the run changes a digest, and so ends the waiver, as for a block.
So would a change of the encoding of `FileQuery` or `FileAnswer` between two releases.

**Still open.** There are no digests without `compare_replicas`, after a run that did not reach its last comparison or has lost a client
host with running scripts, or above 100,000. If only a read has then reported the damage, all further damage is waived:
`test_further_damage_of_a_scripted_file_is_not_waived`. Its two findings are also those of unchanged damage, as in the failure above,
so no rule on findings separates the two. A digest omits what follows 8 KiB of unknown bytes in one read, and how many copies an extent
lacks. Damage that only the read-back repaired keeps its digest.

**Test.** `test_scripted_file_inherits_an_action_at_another_offset` in tests/findings/test_inherited_damage.py, and
tests/coordinator/test_simulated_script_waivers.py in both directions.

[A manifest](../damage-manifest.md) has since replaced this mechanism and its unit tests.
