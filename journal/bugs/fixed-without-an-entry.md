# Bugs that were fixed without a journal entry

Independent testers (models) found these on b78b5ee. A later review matched each with its test. Their first scripts were not run again.

| How it showed | Behavior now | Test |
|---|---|---|
| A lost chunk that raises `FileNotFoundError` gave no finding (K8) | It is reported | `test_lost_chunk_is_reported` |
| Lost updates inside a page gave no finding (K8) | The preflight check reports them | `test_lost_updates_within_a_page_are_findings` |
| A changed shard size of a GlusterFS volume gave false findings (K11) | Files keep the shard size of their creation | `test_files_keep_the_shard_size_of_their_creation` |
| An erasure-coded MooseFS chunk gave a false finding (K11) | Its location is unknown, so it stays `pending` | `test_chunk_is_lost_only_if_every_line_is_recognized` |
| The final audit gave up inside a long `wipe_heal_window` (K16) | Its timeout includes that window | `test_audit_outlasts_the_wipe_heal_window` |
| The coordinator's memory grew (K20) | Old fault events are archived | `test_memory_and_metadata_stay_bounded` |
| Only a scripted file's first extent was compared (W22) | Later extents are too | `test_copy_of_a_later_extent_is_audited` |
