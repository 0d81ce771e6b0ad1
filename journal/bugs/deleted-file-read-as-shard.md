# A deleted scripted file on sharded GlusterFS was a `lost_write`

**Found by** a developer (a model), as the one finding that [a replay](../scripted-findings-replay.md) did not confirm.

**Symptom.** Four false findings in two runs of `examples/gluster/scripted-files.toml` with three bricks. Each script
had removed the name, and failed before it synced the directory. The audit found "zeros" on all bricks.

**Cause.** With one replica set, a file is located without a lookup, so an absent name got the key of a first shard.
An absent shard reads as zeros, and those were judged as the content of a file that may still exist.

**Fix.** That of [the changed layout](scripted-file-layout.md): a name for which no brick has a shard size is
read as a whole file, so its absence is judged as such.

**Test.** `test_deleted_file_of_a_sharded_volume_is_not_read_as_a_shard`, on a real volume.
