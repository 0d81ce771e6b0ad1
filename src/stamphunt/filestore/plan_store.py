"""The placement plan in the metadata store. Each primary moves its own group towards it."""

import asyncio
from contextlib import suppress

from msgspec import msgpack

from stamphunt.filestore.failure_detector import wait_for_event
from stamphunt.filestore.messages import RELOAD_PLAN
from stamphunt.filestore.placement_plan import PlacementPlan, PlacementPlanner
from stamphunt.filestore.topology import GroupTopology, get_server_name
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import ABSENT, MetadataUnavailableError
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.method import RpcError

_KEY = "filestore/plan"
_POLL_SECONDS = 5.0  # for a server that missed RELOAD_PLAN
_NOTIFY_TIMEOUT_SECONDS = 0.5


class PlanStore:
    def __init__(self, context: NodeContext, topology: GroupTopology) -> None:
        self._context = context
        self._topology = topology
        self._is_outdated = asyncio.Event()
        self.plan = PlacementPlan(0, topology.initial_groups)

    async def run_command(self, name: str, server_index: int) -> bool:
        """Store the plan that follows from a command. Return False if it moves no replica."""
        context = self._context
        version = await retry_until_available(self._load_plan)
        while True:
            previous = self.plan
            seed = context.spec.scenario.seed
            planner = PlacementPlanner(previous, self._topology.machine_indexes, seed)
            if (plan := planner.apply_command(name, server_index)) is None:
                return False
            with suppress(MetadataUnavailableError):
                if await context.metadata.compare_and_swap(_KEY, version, msgpack.encode(plan)):
                    break
            version = await retry_until_available(self._load_plan)
            if self.plan == plan:  # only the reply was lost
                break
        changed = zip(previous.groups, plan.groups, strict=True)
        servers = {server for old, new in changed if old != new for server in old + new}
        await asyncio.gather(*map(self._notify_server, servers))
        return True

    async def watch_plan(self) -> None:
        """Keep `plan` current."""
        while True:
            self._is_outdated.clear()
            await retry_until_available(self._load_plan)
            await wait_for_event(self._is_outdated, _POLL_SECONDS)

    def request_reload(self) -> None:
        self._is_outdated.set()

    async def _load_plan(self) -> int:
        """Update `plan`, and return the version of its entry."""
        if (entry := await self._context.metadata.get(_KEY)) is None:
            return ABSENT
        self.plan = msgpack.decode(entry.value, type=PlacementPlan)
        return entry.version

    async def _notify_server(self, index: int) -> None:
        with suppress(RpcError):
            network = self._context.network
            await network.call(get_server_name(index), RELOAD_PLAN, None, _NOTIFY_TIMEOUT_SECONDS)
