# A campaign lost seeds on a full disk, or stopped at a valid-looking scenario

**Found by.** An independent tester (a model).

**How it showed.** On a full disk, seeds were recorded as ended without having run. A combination of
`[[randomize]]` choices that `validate` accepted stopped the campaign, and `--resume` did not help.

**Cause.** Every exit of a run counted as its result, and each choice was validated alone.

**Fix.** A run without a verdict is tried again by `--resume`, and a full disk stops the campaign with a
report. Combinations are validated before the first run. This was in place already, and the first scripts
confirm it.

**Test.** `test_campaign_stops_on_a_full_disk_and_loses_no_seed` in `tests/end_to_end/test_ownership.py`, and
`test_invalid_combination_of_valid_choices_is_refused_at_once` in `tests/cli/test_campaign.py`.
