# A manifest of the damage

**Problem.** A waiver's `action` must keep covering the damage that a fault left, in `verify` and in continuations, and no other
damage. The collector inferred that from all earlier findings and three stored corrections: what a verification still found,
what a last comparison found repaired, and digests of scripted files. Each fix since [the first](bugs/waived-damage-fails-continuation.md)
added a case. The default was "still waived", so each gap was a wrong `pass`:

- Damage of a scripted file that only a client had reported covered all further damage of that file.
- A repair of the probe file was never recorded.
- A digest omitted what followed 8 KiB of corrupt bytes, and how many copies an extent lacked.
- Nothing was recorded unless the run began with an `action` waiver. One that a continuation added covered later damage.

**Options.**

| Option | Result |
|---|---|
| Record the probe file's repairs, and digests in more cases | Not built: a fourth correction, with the same default |
| Collect the manifest in memory while the audit reports | Not built: a restarted coordinator does not repeat finished parts of the final audit |
| Report scripted files again in the last comparison, so that rows alone give their digests | Not built: each needs another heal window for its confirmation |
| Give each row its stage, and derive the manifest from the rows of the last stage | Chosen |

A row that an audit repeats used to be dropped as a duplicate. With its stage it is journaled once per stage, and is not
counted again. The manifest is a function of those rows, the previous manifest, and the digests of the scripts' last comparison.
It depends on no waiver. Its default is "not inherited", so a gap is a `fail` that names the block.

**Servers or a count.** The old rule compared the sets of wrong servers, so damage that the store had moved failed a continuation.
A count alone would accept the same damage on a replica that the audit had found correct. A block's entry has the count and
the correct servers. A script's has only the count: its copy is reported once, so its row can name outdated servers.

**A digest of the whole read** is in each answer that is cut short. The comparison of copies ignores it: a difference beyond
the kept bytes has no offset, and could lie beyond the end of the file, where any bytes are legal.

**Cost.** 32 bytes per damaged block and stage in the coordinator, if a fault may have caused it, and two more values in etcd per
audit. A verification no longer reads the journal's findings. The manifest holds 4 million entries.

An extent that lacks copies was reported once per run. At first the manifest kept such a row from any stage, and so missed a
repair by a later fault. Each stage that finds the extent short now reports it again.

**Left.** A verification after an incomplete audit is the first audit, and the faults explain whatever it finds.

**Replaced tests.**

| Test | Change |
|---|---|
| `tests/findings/test_inherited_damage.py` | `test_manifest.py` has its cases. Damage on another replica is still new if the audit found that replica correct |
| `tests/findings/test_further_script_damage.py`, `test_scripted_file_inherits_an_action_at_another_offset` | They tested the comparison of offsets without digests, and expected a waiver in some such cases. Without a digest nothing is inherited now: `test_script_inherits_only_for_the_answers_of_its_last_audit`. It lacks their case of a known reply with another wrong server, which the audit's count decides |
| `test_further_damage_of_a_scripted_file_is_not_waived` | It builds a manifest, and is no longer expected to fail. The simulated `all_copies` cases show both twins without a comparison of replicas |
| `test_damage_of_a_scripted_file_after_its_verification_is_not_waived`, `test_repair_ends_the_waiver_of_a_block_beyond_the_sample` | They call the new methods. The first also demands that unchanged damage stays waived |
