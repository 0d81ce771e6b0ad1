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

**Assumed.** An NFS or SMB mount of the store through an address that no client uses looks like one server's
export, and is accepted. So is a FUSE mount without a source name or a subtype.
That is a [stated requirement](../assumed-environment.md).

**What failed.** A fix counted an equal inode number and change time as a match, and all unnamed FUSE mounts as one
source. An independent tester (a model) showed that it refused a correct store whose servers' disks are read through
FUSE views, if the views are unnamed or the store passes one copy's attributes through. It was undone. Requiring several
directories to match is not safe either: equal disks give equal inode numbers, and change times have a coarse clock.

**Test.** `test_mounts_that_are_listed_as_replica_directories_do_not_pass` and
`test_one_mount_among_the_replica_directories_is_refused`, on a real volume, and `tests/targets/test_remote_files.py`.

**MooseFS.** Another tester showed that its mounts still passed, because they have the plain type `fuse`. Their source now identifies them:
tests/independent/test_moosefs_mount_as_replica.py.
