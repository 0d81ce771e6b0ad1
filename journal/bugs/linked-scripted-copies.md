# Scripted files whose three replicas were one inode passed

Found by an independent tester (a model).

**How it showed.** The scripted files of two replicas were replaced by hard links to those of the third. `verify`
passed. For a block file it gave `missing_replica`.

**Cause.** The audit of scripted files never asked for a copy's identity.

**Fix.** A scanner's `stat` of a whole-file copy returns its device and inode. Copies with one identity on one machine
are wrong, and go through the usual recheck, so a move that links a file for a moment is no finding.

**Test.** `test_copies_that_are_one_inode_are_a_missing_replica` in `tests/coordinator/test_simulated_file_errors.py`.

## Extents with a key

Another independent tester (a model) then replaced one MooseFS chunk file of a scripted file by a symbolic link to its peer's file.
`verify` passed. On sharded GlusterFS the audit called such copies correct too.

**Cause.** The `stat` of an extent with a key had no identity, and the comparison looked only at the `stat` of a whole file.

**Fix.** That `stat` returns the identity too, and each extent's copies are compared. The comparison of stored sizes ignores it.
It costs one more open per copy and inspection. Ceph objects have no identity.

**Test.** `test_extents_that_are_one_inode_are_a_missing_replica`, in the same file.
