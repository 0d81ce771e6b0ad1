"""Single promises of the reference store, on real processes."""

import os
from random import Random

import pytest
from msgspec import structs

from stamphunt.model.layout import make_address
from stamphunt.model.scenario import MIB
from stamphunt.targets.protocol import BlockStatus
from stamphunt.targets.reference import ReferenceTarget
from tests.support.filestore_cluster import StoreCluster
from tests.support.nodes import create_context, wait_until

OLD, NEW = b"o" * 4096, b"n" * 4096


@pytest.mark.parametrize("block_size", [512, MIB])
async def test_large_request_spans_chunks_and_survives_power_loss(tmp_path, block_size):
    async with StoreCluster(
        tmp_path, server_count=4, block_size=block_size, file_size=32 * MIB, volatile=True
    ) as cluster:
        session = await cluster.target.open_session(1, 2)
        data, address = Random(1).randbytes(24 * MIB), make_address(1, 3)
        await cluster.write_until_acknowledged(session, address, data)
        with cluster.stop(*cluster.processes):
            pass
        assert (
            await cluster.read_until_successful(session, address, len(data) // block_size) == data
        )


@pytest.mark.parametrize(("process_name", "executed_mib"), [("client-0", 1), ("bulk-1", 4)])
async def test_gateway_sheds_only_the_queued_load_that_would_time_out(
    tmp_path, process_name, executed_mib
):
    async with StoreCluster(tmp_path, file_size=4 * MIB, chunk_size=4 * MIB) as cluster:
        scenario = cluster.spec.scenario
        workload = structs.replace(scenario.workload, operation_timeout=1e-6)
        spec = structs.replace(cluster.spec, scenario=structs.replace(scenario, workload=workload))
        session = await ReferenceTarget(create_context(spec, process_name, tmp_path)).open_session(
            0, 2
        )
        # Four batches of one group. The first finds the route idle, and the others queue.
        statuses = (await cluster.execute(session, 0, 1024, NEW * 1024)).statuses.tolist()
        count = executed_mib * 256
        assert statuses == [BlockStatus.OK] * count + [BlockStatus.UNKNOWN] * (1024 - count)
        reader = await cluster.target.open_session(0, 3)
        stored = await cluster.read_until_successful(reader, 0, 1024)
        assert stored == NEW * count + bytes(4096 * (1024 - count))
        session.close()


async def test_full_disk_refuses_holes_and_accepts_overwrites(tmp_path):
    async with StoreCluster(tmp_path) as cluster:
        session = await cluster.target.open_session(0, 2)
        await cluster.write_until_acknowledged(session, 0, OLD)
        await cluster.wait_for_in_sync(lambda in_sync: len(in_sync) == 3)
        with cluster.fill_disk("server-2"):
            assert (await cluster.execute(session, 5, 1, NEW)).statuses[0] == BlockStatus.REFUSED
            await cluster.write_until_acknowledged(session, 0, NEW)
        assert cluster.read_replicas(5) == [bytes(4096)] * 3
        await wait_until(lambda: cluster.read_replicas(0) == [NEW] * 3)


async def test_killed_primary_causes_an_unknown_write_and_a_failover(tmp_path):
    async with StoreCluster(tmp_path) as cluster:
        session = await cluster.target.open_session(0, 2)
        await cluster.write_until_acknowledged(session, 0, OLD)
        primary = (await cluster.execute(session, 0, 1)).served_by[0]
        with cluster.stop(f"server-{primary}"):
            batch = await cluster.execute(session, 0, 1)
            assert batch.buffer.tobytes() == OLD
            assert batch.served_by[0] in {0, 1, 2} - {primary}
            assert (await cluster.execute(session, 0, 1, NEW)).statuses[0] == BlockStatus.UNKNOWN
            await cluster.write_until_acknowledged(session, 0, NEW)
        await wait_until(lambda: cluster.read_replicas(0) == [NEW] * 3)


async def test_stale_and_wiped_replicas_do_not_serve(tmp_path):
    async with StoreCluster(tmp_path) as cluster:
        session = await cluster.target.open_session(0, 2)
        await cluster.write_until_acknowledged(session, 0, OLD)
        cluster.kill("server-0")
        await cluster.write_until_acknowledged(session, 0, NEW)
        with cluster.stop("server-2"):
            with cluster.stop("server-1"):
                cluster.wipe("server-1")
                cluster.start("server-0")
            assert (await cluster.execute(session, 0, 1)).statuses[0] == BlockStatus.UNKNOWN
        assert await cluster.read_until_successful(session, 0, 1) == NEW
        await wait_until(lambda: cluster.read_replicas(0) == [NEW] * 3)


async def test_wiped_server_heals_only_the_allocated_bytes_of_huge_files(tmp_path):
    file_size = 8 << 40
    async with StoreCluster(tmp_path, file_size=file_size) as cluster:
        session = await cluster.target.open_session(0, 2)
        addresses = Random(1).sample(range(cluster.layout.file_blocks), 20)
        for address in addresses:
            await cluster.write_until_acknowledged(session, address, NEW)
        with cluster.stop("server-1"):
            cluster.wipe("server-1")
        await wait_until(lambda: all(cluster.read_replicas(a) == [NEW] * 3 for a in addresses))
        for file_index in range(cluster.layout.file_count + 1):
            status = os.stat(cluster.get_replica_path(1, file_index))
            assert status.st_size == file_size
            assert status.st_blocks * 512 < MIB


@pytest.mark.parametrize("is_session_fence", [False, True])
async def test_fence_survives_restarts_and_a_wipe(tmp_path, is_session_fence):
    async with StoreCluster(tmp_path, volatile=True) as cluster:
        session = await cluster.target.open_session(1, 2)
        if is_session_fence:
            await wait_until(lambda: cluster.target.fence_session(2))
        else:
            await wait_until(lambda: session.fence_write(0, 1, sequence=7))
        with cluster.stop(*cluster.servers):
            cluster.wipe("server-0")
        other_session = await cluster.target.open_session(1, 3)
        await cluster.write_until_acknowledged(other_session, 0, OLD)

        async def is_served_by_wiped_server():
            return (await cluster.execute(session, 0, 1)).served_by[0] == 0

        await wait_until(is_served_by_wiped_server)
        await cluster.write_until_acknowledged(other_session, 0, OLD)
        assert (await cluster.execute(session, 0, 1, NEW, 7)).statuses[0] == BlockStatus.UNKNOWN
        assert await cluster.read_until_successful(session, 0, 1) == OLD
        if not is_session_fence:
            await cluster.write_until_acknowledged(session, 0, NEW, sequence=8)


async def test_data_and_fences_survive_the_replacement_of_every_server(tmp_path):
    async with StoreCluster(tmp_path, spare_server_count=3, volatile=True) as cluster:
        target = cluster.target
        session = await target.open_session(0, 2)
        await cluster.write_until_acknowledged(session, 0, OLD)
        await wait_until(lambda: session.fence_write(0, 1, sequence=7))
        for server_index in 3, 4, 5:
            assert await target.run_command("add_server", server_index)
        assert not await target.run_command("add_server", 0)
        for server_index in 0, 1, 2:
            assert await target.run_command("remove_server", server_index)
        await cluster.wait_for_moves()
        assert sorted(cluster.placement.get_servers(0)) == [3, 4, 5]
        await wait_until(lambda: not any(cluster.get_replica_path(0, 0).read_bytes()))
        with cluster.stop(*cluster.servers):
            pass
        assert await cluster.read_until_successful(session, 0, 1) == OLD
        await cluster.write_until_acknowledged(session, 1, NEW, sequence=8)
        assert (await cluster.execute(session, 0, 1, NEW, 7)).statuses[0] == BlockStatus.UNKNOWN
        await wait_until(lambda: target.is_healed([3, 4, 5]))
        assert cluster.read_replicas(0) == [OLD] * 3
        with cluster.stop(f"server-{await target.get_primary([3, 4, 5])}"):
            assert await target.is_healed([3, 4, 5]) is False


@pytest.mark.parametrize("reachable_peer", ["server-1", "server-2", None])
async def test_deposed_primary_serves_no_stale_read(tmp_path, reachable_peer):
    async with StoreCluster(tmp_path, use_proxies=True) as cluster:
        reader = await cluster.target.open_session(0, 2)
        writer = await cluster.target.open_session(1, 3)

        async def is_served_by_first_server():
            return (await cluster.execute(reader, 0, 1)).served_by[0] == 0

        await wait_until(is_served_by_first_server)
        await cluster.write_until_acknowledged(writer, 0, OLD)
        peers = {"server-1", "server-2"}
        links = [(peer, "server-0") for peer in (*peers, "gateway-1")]
        links += [("server-0", peer) for peer in peers - {reachable_peer}]
        with cluster.stall(links):
            await cluster.write_until_acknowledged(writer, 0, NEW)
            assert await cluster.read_until_successful(reader, 0, 1) == NEW
