"""After data has moved, a fault on any server must delay the window-based write fences."""

import asyncio

from msgspec import structs

from stamphunt.coordinator.placement_watch import wait_for_placement_change
from stamphunt.coordinator.state import CoordinatorState, load_state
from stamphunt.model.scenario import Contract
from stamphunt.workload.planner.fault_policy import FaultPolicy
from tests.support.nodes import create_context, create_spec, start_metadata_store
from tests.support.workload import PLACEMENT, ScriptedTimeline

CONTRACT = Contract(heal_window=1.0, late_write_window=0.0)
MOVED = structs.replace(PLACEMENT, replica_sets=PLACEMENT.replica_sets[::-1])
REORDERED = structs.replace(PLACEMENT, replica_sets=[item[::-1] for item in PLACEMENT.replica_sets])


async def test_change_is_noticed_also_across_a_coordinator_restart(tmp_path):
    spec = create_spec([], contract=CONTRACT)
    network = start_metadata_store(spec, tmp_path)
    context = create_context(spec, "coordinator-0", tmp_path)
    replies = [PLACEMENT, REORDERED, MOVED]

    async def get_placement():
        return replies.pop(0)

    try:
        async with asyncio.timeout(60):
            await wait_for_placement_change(context, CoordinatorState(), PLACEMENT, get_placement)
            assert not replies
            state = await load_state(context.metadata)
            await wait_for_placement_change(context, state, MOVED, get_placement)
        assert state.has_placement_changed
    finally:
        context.network.close()
        network.close()


def test_stale_placement_extends_a_server_fault_to_every_replica_set():
    timeline = ScriptedTimeline()
    policy = FaultPolicy(create_spec([], contract=CONTRACT), PLACEMENT, timeline)
    event = timeline.begin_fault(4)
    policy.refresh_events()
    assert policy.get_unsettled_sets() == [1]
    policy.is_placement_stale = True
    assert policy.get_unsettled_sets() == list(range(len(PLACEMENT.replica_sets)))
    timeline.end_fault(event)
    policy.refresh_events()
    assert policy.get_unsettled_sets() == []
