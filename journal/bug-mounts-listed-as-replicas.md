# Mounts that were listed as replica directories passed

**Found by** an independent tester (a model).

**Symptom.** With `posix`, three mounts of one GlusterFS volume in `replica_directories` gave `pass`, although
no brick was read.

**Cause.** A mount has every sample block of the preflight check. Shared directories and files were recognized
by their device number, and each mount has its own.

**Fix.** The preflight check identifies the probe file on each client mount and in each replica directory, in
terms that hold across machines: the mount's source with the path within it, and the inode number. A match is
refused with exit code 2. Inode numbers do not count on NFS, SMB and other types that unrelated servers share,
because equal disks give equal numbers. Writing a marker into a replica directory was rejected: the checker
must not change a server's storage. Cost: one call per route and server.

**Other addresses, and unnamed mounts.** Mounts of such a type through an address that no client uses still
passed, and so did FUSE mounts without a source name. Now an equal inode number together with an equal change time
is a match too, for any type, and all unnamed FUSE mounts count as one source. Cost: a remote view of a server's
storage is refused if it cannot be told from the client's mount, such as the export of the copy whose attributes the
store passes through. The tests use MooseFS mounts with these source names; no real NFS or SMB mount was tried.

**Limit.** A gateway with another source that gives files its own inode numbers or change times is accepted.

**Test.** `test_mounts_that_are_listed_as_replica_directories_do_not_pass` and
`test_one_mount_among_the_replica_directories_is_refused`, on a real volume, and `tests/targets/test_remote_files.py`.

**MooseFS.** Another tester showed that its mounts still passed, because they have the plain type `fuse`. Their source now identifies them:
tests/independent/test_moosefs_mount_as_replica.py.
