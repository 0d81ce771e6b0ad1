# The GlusterFS placement query healed a lost directory

**Found by** an independent tester (a model).

**Symptom.** The run's directory was deleted on one brick. A placement query created it again.

**Cause.** The adapter asks the directory which replica set a name hashes to, and that looks it up.

**Fix.** The scanners first inspect every directory above the file. If only some bricks have one, they
search all replica sets, and a name that no brick has is not looked up either, since that heals the
directory too. Cost: one more call to every brick per query, which a silent machine delays by 3 s. Each name of
a scripted file has its own queries.

**What failed.** The first fix inspected only the run's own directory. With a heal window of 15 s, `verify` still
passed after a directory of scripted files was deleted on one brick.

**Test.** `tests/independent/test_gluster_lost_directory.py`, on real volumes with and without shards.
