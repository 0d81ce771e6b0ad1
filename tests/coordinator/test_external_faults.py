import math
from types import SimpleNamespace

import pytest
from msgspec import structs

from stamphunt.agent.protocol import FaultRequest
from stamphunt.coordinator.external_faults import record_external_fault
from stamphunt.faults.timeline import Timeline
from stamphunt.targets.server_registry import ServerRegistry
from stamphunt.transport.method import RemoteError
from tests.support.faults import create_fault_spec
from tests.support.memory_store import MemoryStore


@pytest.fixture
def context(tmp_path):
    spec = create_fault_spec()
    return SimpleNamespace(spec=spec, metadata=MemoryStore(), machine_directory=tmp_path)


async def send_request(context, request_id, is_begin, server="1"):
    """Each request reaches a restarted coordinator. Return whether server 1 is in a fault."""
    timeline = Timeline(context)
    await timeline.load()
    await record_external_fault(context, timeline, FaultRequest(request_id, is_begin, server))
    return timeline.health.get_heal_deadline([1]) == math.inf


async def test_overlapping_faults_last_until_the_last_end(context):
    assert await send_request(context, "a", is_begin=True)
    assert await send_request(context, "b", is_begin=True)
    assert await send_request(context, "c", is_begin=False)
    assert not await send_request(context, "d", is_begin=False)
    assert not await send_request(context, "e", is_begin=False)


async def test_retried_request_counts_once(context):
    for request_id in "aab":
        assert await send_request(context, request_id, is_begin=True)
    for request_id in "cc":
        assert await send_request(context, request_id, is_begin=False)
    assert not await send_request(context, "d", is_begin=False)


async def test_numeric_name_has_priority_over_an_index(context):
    context.spec = structs.replace(context.spec, server_names=("1", "2", "3"))
    assert await send_request(context, "a", is_begin=True, server="2")


async def test_fault_of_a_joined_server_is_recorded(context):
    with pytest.raises(RemoteError, match="'joined' is not"):
        await send_request(context, "a", is_begin=True, server="joined")
    index = (await ServerRegistry(context).register_servers(["joined"], None))["joined"]
    assert not await send_request(context, "b", is_begin=True, server="joined")
    await send_request(context, "c", is_begin=False, server=str(index))
    await (timeline := Timeline(context)).load()
    (event,) = timeline.get_events()
    assert (event.role, event.index, event.node) == ("server", index, "joined")
    assert event.end_seconds is not None
