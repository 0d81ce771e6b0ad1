"""The gateway's load shedding and write errors, on virtual time."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from stamphunt.filestore.gateway import _GroupRoute, _PendingOperation
from stamphunt.filestore.messages import GroupLeader, Kind, Result, Status, StoreOperation
from stamphunt.model.scenario import Scenario
from stamphunt.runtime.latency import AdaptiveTimeout
from stamphunt.transport.method import RpcError
from tests.support.simulation.loop import SimulatedLoop

TIMEOUT_SECONDS = 1000


class Session:
    def __init__(self):
        self.statuses = asyncio.Queue()

    def notify(self, _, results):
        for result in results:
            self.statuses.put_nowait(result.status)


def create_route(network=None):
    spec = SimpleNamespace(layout=SimpleNamespace(block_size=512), scenario=Scenario())
    context = SimpleNamespace(network=network, metadata=None, spec=spec)
    topology = SimpleNamespace(initial_groups=[[0, 1, 2]])
    return _GroupRoute(context, topology, 0, AdaptiveTimeout(1e9))


async def collect_statuses(latencies):
    """One operation is queued during each batch."""

    def queue_operation():
        operation = StoreOperation(0, 0, Kind.READ, 0, 1, 1, 1, time.monotonic() + TIMEOUT_SECONDS)
        route.queue.append(_PendingOperation(operation, session, 0))
        route.has_queued.set()

    async def send_batch(operations):
        if latencies:
            await asyncio.sleep(latencies.pop(0))
            queue_operation()
        return [Result(operation.id, Status.OK) for operation in operations]

    route, session = create_route(), Session()
    route._send_batch, operation_count = send_batch, len(latencies) + 1
    queue_operation()
    task = asyncio.create_task(route.run())
    statuses = [await session.statuses.get() for _ in range(operation_count)]
    task.cancel()
    return statuses


@pytest.mark.parametrize(
    ("latencies", "last_status"), [([1, 5000, 1], Status.OK), ([1, 5000, 5000], Status.UNKNOWN)]
)
def test_lasting_slowness_sheds_load_but_one_outage_does_not(latencies, last_status):
    statuses = SimulatedLoop().run_until_complete(collect_statuses(list(latencies)))
    assert statuses == [Status.OK] * 3 + [last_status]


@pytest.mark.parametrize(("idle_seconds", "expected"), [(0.5, Status.UNKNOWN), (5, Status.OK)])
def test_lost_connection_fails_the_next_write_unless_the_host_was_idle(idle_seconds, expected):
    async def execute(_, operations, __):
        return [Result(operation.id, Status.OK) for operation in operations]

    async def get_connection(_):
        return connection

    async def write_block():
        operation = StoreOperation(0, 0, Kind.WRITE, 0, 1, 1, 1, time.monotonic() + TIMEOUT_SECONDS)
        route.queue.append(_PendingOperation(operation, session, 0))
        route.has_queued.set()
        return await session.statuses.get()

    async def write_around_lost_connection():
        task = asyncio.create_task(route.run())
        assert await write_block() is Status.OK
        connection.is_closed = True
        await asyncio.sleep(idle_seconds)
        assert await write_block() is expected
        task.cancel()

    connection = SimpleNamespace(is_closed=False, call=execute)
    route, session = create_route(SimpleNamespace(get_connection=get_connection)), Session()
    SimulatedLoop().run_until_complete(write_around_lost_connection())


@pytest.mark.parametrize(("failed_count", "expected_load_count"), [(1, 0), (2, 1), (3, 1)])
def test_metadata_store_is_asked_only_if_several_members_fail(failed_count, expected_load_count):
    async def call(name, *_):
        if name < f"server-{failed_count}":
            raise RpcError("connection refused")
        return GroupLeader(0, 0)

    async def load_membership(group_index):
        loaded_groups.append(group_index)
        return SimpleNamespace(epoch=0, primary=0, list_participants=lambda: [0, 1, 2])

    route, loaded_groups = create_route(SimpleNamespace(call=call)), []
    route._memberships = SimpleNamespace(load_membership=load_membership)
    SimulatedLoop().run_until_complete(route._locate_primary(0.1))
    assert len(loaded_groups) == expected_load_count
