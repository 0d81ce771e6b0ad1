"""The bug-free store under random, overlapping faults. STAMPHUNT_SEEDS=N runs more seeds."""

import asyncio
import contextlib
import os
from random import Random

import pytest

from stamphunt.targets.protocol import BlockStatus
from tests.support.filestore_cluster import GATEWAYS, StoreCluster
from tests.support.filestore_files import FileLoad
from tests.support.filestore_oracle import RecordedLoad, WriteRecord, is_linearizable
from tests.support.nodes import METADATA_OWNER, wait_until

FAULT_COUNT = 10  # per task


async def inject_faults(cluster, random, busy_names, wipeable_name):
    names = [*cluster.servers, *GATEWAYS]
    for _ in range(FAULT_COUNT):
        await asyncio.sleep(random.random() * 0.6)
        name = random.choice([name for name in names if name not in busy_names])
        peers = random.sample([*names, METADATA_OWNER], random.randint(1, len(names) + 1))
        inbound, outbound = [(peer, name) for peer in peers], [(name, peer) for peer in peers]
        action = random.choice(["kill", "kill", "pause", "fill", "stall", "stall", "metadata"])
        busy_names.add(name)
        with contextlib.ExitStack() as fault:
            if action == "kill":
                fault.enter_context(cluster.stop(name))
                if name == wipeable_name:
                    cluster.wipe(name)
            elif action == "pause":
                fault.enter_context(cluster.pause(name))
            elif action == "fill":
                fault.enter_context(cluster.fill_disk(name))
            elif action == "stall":
                links = random.choice([inbound, outbound, inbound + outbound])
                fault.enter_context(cluster.stall(links))
            else:
                links = [random.choice([(n, METADATA_OWNER), (METADATA_OWNER, n)]) for n in names]
                fault.enter_context(cluster.stall(links))
            await asyncio.sleep(random.choice([0.01, 0.1, 0.5, 1.2]))
        busy_names.remove(name)


async def run_commands(cluster, random):
    names = cluster.target.get_command_names(cluster.spec.scenario)
    for _ in range(FAULT_COUNT):
        await asyncio.sleep(random.random() * 1.5)
        server_index = random.randrange(len(cluster.servers))
        await cluster.target.run_command(random.choice(names), server_index)


@pytest.mark.parametrize("seed", range(int(os.environ.get("STAMPHUNT_SEEDS", "2"))))
async def test_store_is_linearizable_and_converges(tmp_path, seed):
    random = Random(seed)
    block_size = random.choice([512, 4096, 16384])
    async with StoreCluster(
        tmp_path,
        server_count=random.choice([3, 4]),
        block_size=block_size,
        file_size=1024 * block_size,
        volatile=seed % 2 == 0,
        use_proxies=True,
        repairs_corruption=seed % 3 == 0,
        max_log_segment_size=(256 << 10) if seed % 4 == 0 else (128 << 20),
        spare_server_count=1,
        move_rate=512 * block_size,
        max_dirty_extents=random.choice([None, 20]),
    ) as cluster:
        load = RecordedLoad(cluster, random)
        file_load = FileLoad(cluster, Random(seed))
        busy_names = set()
        async with load.run(), file_load.run():
            # Wiping a second server could destroy both copies of an acknowledged write.
            await asyncio.gather(
                *(
                    inject_faults(cluster, Random(seed * 2 + i), busy_names, "server-1")
                    for i in (0, 1)
                ),
                run_commands(cluster, Random(seed)),
            )
            with cluster.stop(*cluster.servers):
                pass
        await cluster.wait_for_moves()
        contents = await load.read_all_blocks()
        assert load.find_nonlinearizable_blocks() == set()
        await wait_until(lambda: not load.find_divergent_blocks(contents))
        await cluster.wait_for_in_sync(lambda in_sync: len(in_sync) == 3)
        assert await load.read_all_blocks() == contents
        assert load.counts[BlockStatus.OK] and load.counts[BlockStatus.UNKNOWN]

        async def are_files_right():
            return not await file_load.find_wrong_directories()

        assert file_load.counts[0] and not file_load.misread_directories
        await wait_until(are_files_right)
        print(load.counts, file_load.counts)


@pytest.mark.parametrize(
    ("status", "end", "reads", "expected"),
    [
        (BlockStatus.OK, 4, [(5, 6, 1)], True),
        (BlockStatus.OK, 4, [(5, 6, 0)], False),
        (BlockStatus.OK, 9, [(2, 3, 0), (5, 6, 1)], True),
        (BlockStatus.OK, 9, [(2, 3, 1), (5, 6, 0)], False),
        (BlockStatus.UNKNOWN, 9, [(5, 6, 0), (10, 11, 1)], True),
        (BlockStatus.UNKNOWN, 4, [(5, 6, 0), (10, 11, 1)], False),
        (BlockStatus.REFUSED, 4, [(5, 6, 0)], True),
        (BlockStatus.REFUSED, 4, [(5, 6, 1)], False),
    ],
)
def test_oracle_separates_legal_and_illegal_histories(status, end, reads, expected):
    assert is_linearizable({1: WriteRecord(1, status, end)}, reads) == expected
