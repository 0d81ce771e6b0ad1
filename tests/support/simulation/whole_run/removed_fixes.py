"""Each function brings back a defect of release 0.1, which the simulation must then find."""

import asyncio
import contextlib

from stamphunt.agent.supervisor import Supervisor
from stamphunt.coordinator.load import LoadDriver
from stamphunt.judge.block_index.sorted_index import SortedIndex
from stamphunt.judge.judge import Judge
from stamphunt.model.evidence import DrainEvidence
from stamphunt.targets.placement_client import PlacementClient, PlacementUnavailableError


def discard_drain_result():
    """Wait 6 s for the drain, and then kill the clients and the relays whatever its result."""
    drain_hosts, retire_processes = LoadDriver.drain_hosts, Supervisor.retire

    async def drain_briefly(driver):
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(drain_hosts(driver), 6)
        return DrainEvidence()

    async def retire_relays_too(supervisor, names):
        await retire_processes(supervisor, [*names, "relay-0", "relay-1"])

    LoadDriver.drain_hosts, Supervisor.retire = drain_briefly, retire_relays_too


def keep_judge_after_failure():
    """A scan writes the dirty blocks itself, and its failure does not disable the judge."""
    SortedIndex.set_executor = lambda *_: None
    Judge.scan_addresses = Judge.scan_addresses.__wrapped__


def answer_with_cached_placement():
    query_table, placements = PlacementClient._query_table, []

    async def query_or_reuse(client):
        with contextlib.suppress(PlacementUnavailableError):
            placements.append(await query_table(client))
        return placements[-1]

    PlacementClient._query_table = query_or_reuse
