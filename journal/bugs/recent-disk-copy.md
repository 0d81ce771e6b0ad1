# The reference store lost the writes that a recent copy of a disk lacked

**Found by.** An independent tester (a model).

**How it showed.** A server returned with a copy of its disk from after its last
[saved progress](old-disk-copy.md). It stayed in the in-sync set, and served or spread old content.

**Cause.** Replicas did not record which rounds they held, so no peer could tell that one had lost some.

**Fix.** Each change carries a content version, which a replica logs only if it then equals its primary. A restarted
replica compares versions with the other in-sync replicas before it takes an epoch. A primary compares each follower's
version with those at which its lists of changed blocks begin, and heals in full if they do not reach back far enough.
A replica that has been up to date since its process started skips the comparison, so a failover is as fast as before.

**Cost.** Two versions in each log record, and one more log sync at the end of a heal. Older logs open with version 0.
A restarted server no longer leads while every other in-sync replica is unreachable, because nothing then shows that its
disk is current. Two old disks in one group are still noticed only by the saved progress, or by the third replica.

**Test.** `tests/filestore/test_old_disks.py`: the old disk as primary and as follower, with and without trimmed lists,
and as one of two in-sync replicas.
