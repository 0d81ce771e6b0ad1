from dataclasses import replace

from stamphunt.journal.blobs import KEY_PREFIX, BlobStore
from stamphunt.judge.checkpoints import CheckpointReplicator, Publication
from stamphunt.judge.content_store import ContentStore
from stamphunt.judge.protocol import Checkpoint
from tests.support.history_cluster import HistoryCluster

UNUSED_SHARD = 99


async def publish_files(context, directory, index, contents, previous):
    (directory := directory / f"store-{index}").mkdir(exist_ok=True)
    context, store = replace(context, index=index), ContentStore(directory)
    checkpoint = Checkpoint(
        run_id=1,
        shard=UNUSED_SHARD,
        position=previous.position + 1,
        history_lost=False,
        judge_files=[(text, store.add_bytes(text.encode())) for text in contents],
        event_files=[],
        index_files=[],
        lag_histogram=[],
    )
    replicator = CheckpointReplicator(context, BlobStore(context), UNUSED_SHARD, store)
    return await replicator.publish(checkpoint, previous, shares_blobs=True)


async def test_judge_that_loses_the_swap_deletes_only_unused_blobs(tmp_path):
    async with HistoryCluster(tmp_path) as cluster:
        context = cluster.context
        previous = await publish_files(context, tmp_path, 0, ["shared", "old"], Publication())
        current = await publish_files(context, tmp_path, 0, ["shared", "new"], previous)
        assert await publish_files(context, tmp_path, 1, ["other"], previous) is None
        keys = await context.metadata.get_prefix(f"{KEY_PREFIX}judge-{UNUSED_SHARD}-")
    assert {key.removeprefix(KEY_PREFIX) for key in keys} == current.get_blob_names()
