# A new copy got no heal window in `verify`

**Found by** an independent tester (a model).

**Symptom.** A correct store listed a new copy just before `verify`, filled it within the heal window,
and got findings.

**Cause.** A coordinator's first placement query has no predecessor, so it records no arrival.

**Fix.** Within a heal window of that query, and always for untracked extents, an absent or zeroed copy
must be so again a heal window later. Cost: such a finding takes one more window, and an old copy that
heals within it is not reported. A first version also delayed `lost_write`, so the rule now needs another
copy with data.

**Test.** `test_move_just_before_verify_passes` in `tests/independent/test_new_copy_window.py`.
