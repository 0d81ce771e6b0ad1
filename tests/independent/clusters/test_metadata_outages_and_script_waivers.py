"""Short outages of a metadata node's machine, and new damage of a waived scripted file."""

import asyncio

import pytest
from msgspec import structs

from stamphunt.model.findings import Stamp
from stamphunt.model.scripted_files import ScriptEvidence
from tests.coordinator.test_monitor import Machines
from tests.findings.test_inherited_damage import EARLIER, FINDING, list_actions
from tests.support.simulation.loop import SimulatedLoop

PARTIAL_READ = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a read does not show where the damage begins"
)


@pytest.mark.parametrize("source", ["audit", pytest.param("read", marks=PARTIAL_READ)])
def test_further_damage_of_a_scripted_file_is_not_waived(source):
    earlier, later = (
        structs.replace(
            item,
            source=source,
            script=ScriptEvidence(offset=offset, length=1, synced_step=step, steps=[]),
            expected_stamps=[Stamp(8000001, step)],
        )
        for item, step, offset in [(EARLIER, 9, 65536), (FINDING, 2, 0)]
    )
    assert list_actions([earlier], later) == []


def test_short_outages_of_a_metadata_machine_extend_the_heal_window(tmp_path):
    async def measure_heal_window():
        machines = Machines(tmp_path)
        machines._spec.machine_indexes.update(server=[0, 1, 1], metadata=[2])
        await machines.start()
        begin_seconds = machines.timeline.get_time()
        for _ in range(8):
            await machines.cut_link(1.5)
            await asyncio.sleep(2.3)
        return machines.timeline.health.compute_deadline([1], begin_seconds, 30) - begin_seconds

    assert SimulatedLoop().run_until_complete(measure_heal_window()) > 35
