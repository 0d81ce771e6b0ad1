# A move away and back cannot be excluded without versions

**Found by** a model that read the journal.

**Symptom.** A correct store that moves a copy away and back, with an adapter that gives no version, got
a finding in about one run of ten.

**Cause.** A placement query and a replica read are separate calls. A store that has the copy away
during every read, and back for every query, gives exactly the answers of a store that has lost it.

**Fix.** No complete fix exists, since the two cannot be told apart. An absent copy must be absent again
a heal window later, and in up to 32 reads that alternate with queries. All built-in adapters give
versions.

**Test.** `test_correct_store_passes[BriefMoves]` in `tests/independent/test_unusual_stores.py`.
`test_copy_that_is_moved_away_during_every_read_causes_no_finding` in `tests/audit/test_known_limits.py` is
expected to fail.
