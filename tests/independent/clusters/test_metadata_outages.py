"""Short outages of a metadata node's machine."""

import asyncio

from tests.coordinator.test_monitor import Machines
from tests.support.simulation.loop import SimulatedLoop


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
