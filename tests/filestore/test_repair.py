"""The store masks and repairs the damage of one replica."""

import asyncio

import pytest

from stamphunt.runtime.disk_faults import fail_range
from stamphunt.targets.protocol import BlockStatus
from tests.support.filestore_cluster import StoreCluster
from tests.support.nodes import wait_until

OLD, NEW = b"o" * 4096, b"n" * 4096
DAMAGED_CONTENTS = {"flip": b"o" + NEW[1:], "zero": bytes(4096), "roll_back": OLD, "fail": None}


def damage_block(cluster, server_index, block, content=OLD):
    path = cluster.get_replica_path(server_index, 0)
    if content is None:
        fail_range(path, block * 4096 + 512, 512)
    else:
        with path.open("r+b") as stream:
            stream.seek(block * 4096)
            stream.write(content)


async def write_blocks(cluster):
    session = await cluster.target.open_session(0, 2)
    await cluster.write_until_acknowledged(session, 0, OLD * 8)
    await cluster.write_until_acknowledged(session, 0, NEW * 8)
    await wait_for_repair(cluster)
    return session


async def wait_for_repair(cluster):
    await wait_until(lambda: all(cluster.read_replicas(b) == [NEW] * 3 for b in range(8)))


@pytest.mark.parametrize("is_read", [False, True])
async def test_each_damage_is_repaired_on_each_replica(tmp_path, is_read):
    async with StoreCluster(tmp_path, repairs_corruption=True) as cluster:
        session = await write_blocks(cluster)
        for server_index in range(3):
            for block, content in enumerate(DAMAGED_CONTENTS.values(), 2):
                damage_block(cluster, server_index, block, content)
            if is_read:
                assert await cluster.read_until_successful(session, 0, 8) == NEW * 8
            await wait_for_repair(cluster)


async def test_heal_does_not_copy_the_damage_of_the_primary(tmp_path):
    async with StoreCluster(tmp_path, repairs_corruption=True) as cluster:
        await write_blocks(cluster)
        await asyncio.sleep(1)  # the data files are synced, so a restart does not rewrite them
        with cluster.stop(*cluster.servers):
            cluster.wipe("server-2")
            damage_block(cluster, 0, 1)
            damage_block(cluster, 1, 2)
        await wait_for_repair(cluster)


async def test_block_without_an_intact_copy_is_unreadable_until_it_is_written(tmp_path):
    async with StoreCluster(tmp_path, repairs_corruption=True) as cluster:
        session = await write_blocks(cluster)
        with cluster.pause("server-0"), cluster.pause("server-1"), cluster.pause("server-2"):
            for server_index in range(3):
                damage_block(cluster, server_index, 1)
        assert await cluster.read_until_successful(session, 0, 1) == NEW
        assert (await cluster.execute(session, 1, 1)).statuses[0] == BlockStatus.UNKNOWN
        await cluster.write_until_acknowledged(session, 1, NEW)
        assert await cluster.read_until_successful(session, 0, 8) == NEW * 8
