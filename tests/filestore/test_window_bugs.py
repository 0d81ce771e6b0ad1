"""A window bug affects the operations inside `bug_window`, and none after it."""

import asyncio

import pytest

from stamphunt.filestore.client import GatewayClient
from stamphunt.filestore.messages import Kind, Status, StoreOperation
from tests.support.filestore_cluster import StoreCluster

ZEROS, FIRST, SECOND = bytes(4096), b"1" * 4096, b"2" * 4096
BUGS = ["stale_replica", "early_ack", "dropped_overwrite"]


@pytest.mark.parametrize("window", [0.0002, 0.1])
@pytest.mark.parametrize("bug", BUGS)
async def test_window_counts_from_the_writers_acknowledgement(tmp_path, bug, window):
    async with StoreCluster(tmp_path, bugs={bug: 1.0}, bug_window=window) as cluster:
        results = asyncio.Queue()
        client = GatewayClient(cluster.context.network, 0, results.put_nowait)

        async def execute(kind, address, issued_at, data=b""):
            client.submit(
                [StoreOperation(0, 0, kind, address, 1, 2, 0, issued_at=issued_at, data=data)]
            )
            (result,) = await results.get()
            assert result.status is Status.OK
            return result

        for address, delay in enumerate([0.9 * window, 1.1 * window]):
            first = await execute(Kind.WRITE, address, 0, FIRST)
            await asyncio.sleep(delay + 0.002)
            issued_at = first.committed_at + delay
            stale, current = ZEROS, FIRST
            if bug == "dropped_overwrite":
                await execute(Kind.WRITE, address, issued_at, SECOND)
                stale, current = FIRST, SECOND
            read = await execute(Kind.READ, address, issued_at)
            assert read.data == (stale if delay < window else current)
        client.close()


async def test_session_observes_a_window_that_is_shorter_than_a_round_trip(tmp_path):
    window = 0.5
    async with StoreCluster(
        tmp_path, bugs={"stale_replica": 1.0}, bug_window=window, use_proxies=True
    ) as cluster:
        writer = await cluster.target.open_session(0, 2)
        reader = await cluster.target.open_session(1, 3)
        await cluster.read_until_successful(writer, 0, 1)
        with cluster.stall((server, "gateway-0") for server in cluster.servers):
            write = asyncio.create_task(cluster.execute(writer, 0, 1, FIRST))
            while await cluster.read_until_successful(reader, 0, 1) != FIRST:
                await asyncio.sleep(0.01)
        await write
        assert await cluster.read_until_successful(writer, 0, 1) == ZEROS
        await asyncio.sleep(window)
        assert await cluster.read_until_successful(writer, 0, 1) == FIRST
