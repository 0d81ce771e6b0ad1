"""Which outages of the checker's own services restart the timeouts of the audit and the probes."""

import asyncio

import pytest

from stamphunt.coordinator.watchdog import ServiceMonitor
from tests.support.simulation.loop import SimulatedLoop


@pytest.mark.parametrize(
    ("outages", "expected"),
    [
        ([(5, 4.5)] * 20, [True] * 13 + [False] * 7),
        ([(5, 100), (5, 100), (5, 100)], [True, True, False]),
        ([(40, 100)] * 3, [True] * 3),
        ([(5, 100), (5, 100), (5, 3), (40, 3)], [True, True, False, True]),
    ],
    ids=["short", "long", "separate", "new-series"],
)
def test_series_of_outages_restarts_timeouts_only_at_its_begin(outages, expected):
    async def list_restarts():
        monitor, restarts = ServiceMonitor(timeout=120), []

        async def answer_late(seconds):
            await asyncio.sleep(seconds)
            restarts.append(monitor.is_restarting_timeouts())

        for stable_seconds, outage_seconds in outages:
            await asyncio.sleep(stable_seconds)
            assert not monitor.is_restarting_timeouts()
            await monitor.wait_for_service("judges", answer_late(outage_seconds))
        assert not monitor.failure
        return restarts

    assert SimulatedLoop().run_until_complete(list_restarts()) == expected
