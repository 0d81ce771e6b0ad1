"""The coordinator does not run for some time, while its run clock does."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec import structs

from stamphunt.coordinator.contact_gaps import ContactGaps
from stamphunt.coordinator.own_pauses import record_own_pauses
from stamphunt.faults.timeline import Timeline
from stamphunt.judge.files.entries import TimeSpan
from stamphunt.judge.files.fault_scope import compute_fault_spans, has_outage
from tests.support.faults import create_fault_spec
from tests.support.memory_store import MemoryStore
from tests.support.simulation.loop import SimulatedLoop


@pytest.mark.parametrize(
    ("machine_count", "pause_seconds", "has_gap", "is_excused"),
    [(2, 12, True, True), (2, 12, False, False), (2, 1, True, False), (1, 12, True, False)],
)
def test_only_the_lease_after_a_long_pause_on_a_cluster_counts_as_an_outage(
    tmp_path, machine_count, pause_seconds, has_gap, is_excused
):
    spec = create_fault_spec()
    spec = structs.replace(
        spec,
        machine_names=("first", "second")[:machine_count],
        layout=structs.replace(spec.layout, script_shard_count=1),
    )

    async def pause_coordinator():
        context = SimpleNamespace(
            spec=spec, metadata=MemoryStore(), machine_directory=tmp_path, is_verify=False
        )
        timeline = Timeline(context)
        gaps = ContactGaps(context, timeline)
        task = asyncio.create_task(record_own_pauses(spec, timeline))
        await asyncio.sleep(10.1)
        timeline._clock_origin -= pause_seconds
        await asyncio.sleep(5)
        task.cancel()
        for event_id in gaps.apply_poll(0, has_gap):
            await timeline.save_event(event_id)
        await (successor := Timeline(context)).load()
        return compute_fault_spans(spec, successor.get_events, 3.5)

    spans = SimulatedLoop().run_until_complete(pause_coordinator())
    outages = [has_outage(spans, TimeSpan(time, time), [0], None) for time in (5, 12, 15, 23)]
    assert outages == [False, is_excused, False, False]
