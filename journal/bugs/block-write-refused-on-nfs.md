# ENOSPC on NFS counted as a refusal of a block write (K11)

**Found by** a model.

**Symptom.** The block client recorded such a write as `refused`, so its bytes would be a
`refused_write_applied`. This was shown with a simulated mount table, not on an NFS server.

**Cause.** NFS can report an earlier write's error. Only scripted files allowed for that.

**Fix.** On NFS the outcome is `unknown`. Cost: `refused_write_applied` is not detected there.

**Test.** `test_block_write_on_nfs_never_counts_as_refused` in `tests/targets/test_contract_defaults.py`.
