# Damage that an `action` waiver covered failed the continuation

**Found by.** An independent tester (a model).

**How it showed.** A run passed with findings that were waived for `action = "kill"`. Its continuation found the same
blocks still damaged, and failed.

**Cause.** A continuation starts with an empty timeline, so no fault explained the new observation, and an unwaived
observation replaces a waived one.

**Fix.** The collector indexes the earlier runs' findings of stored damage. A new finding with the same address and
content gets their actions as `inherited_actions`, if no other replica is wrong and one of the same writes is still
expected. The field is journaled, so `check` agrees. Damage that had healed late is not inherited.

Keeping the earlier timeline was not built: its times are those of another clock, and its faults would also explain new
damage to old data.

Independent testers (models) found three gaps in the first version. Damage that had been repaired was still inherited, so a
new loss of the same blocks passed: each complete verification of a continuation now stores which addresses remain. The
read-back's findings were not inherited. The third was [in the probe file](waived-probe-block.md).

**Cost.** With an `action` waiver, one index entry per detailed finding of the earlier runs. Findings that were only
counted are not inherited. Nor is damage that a heal has since copied to another replica.

**Test.** `tests/end_to_end/test_waivers_in_continuation.py`, `tests/independent/test_inherited_waivers.py`,
`tests/independent/test_waived_probe_block.py` and `tests/findings/test_inherited_damage.py`.

[A manifest](../damage-manifest.md) has since replaced this mechanism and its unit tests.
