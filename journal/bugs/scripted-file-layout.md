# Scripted files were located with the layout of the run's other files

**Found by** an independent tester (a model).

**Symptom.** False `lost_write` findings from the audit: on CephFS in a continuation after the directory got another
data pool, and on GlusterFS in a `verify` after `features.shard` was enabled.

**Cause.** Both stores fix a file's layout when it is created. `cephfs` used that of the probe file for all files.
`gluster` took every file of a sharded volume for sharded.

**Fix.** Both read the layout of each scripted file. On GlusterFS, one without a shard size is a whole file. On CephFS,
one that is striped or erasure-coded stays `pending`. Cost: two or three more `getxattr` calls per file on CephFS.

**Test.** `tests/independent/test_changed_file_layout.py`, on real stores.
