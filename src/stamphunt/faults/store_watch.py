"""Keeps current what the sources of faults know about the store, apart from the timeline."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from typing import NoReturn

from stamphunt.faults.generator.state import ServerSet, SourceRequests, StoreState, TimedStatus
from stamphunt.faults.protocol import GET_CAPABILITIES, GET_SET_STATUS, ServerCapabilities
from stamphunt.faults.timeline import Timeline
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.server_blocks import sample_server_blocks
from stamphunt.model.obligations import HealsByAction
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.roles import Role
from stamphunt.model.sides import STORE_ROLES
from stamphunt.model.verification import VerificationPlan
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.placement_cache import get_placement_cache
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

_CALL_TIMEOUT_SECONDS = 10.0
_RETRY_DELAY_SECONDS = 0.5
_MIN_PLACEMENT_INTERVAL_SECONDS = 0.05
_MIN_STATUS_INTERVAL_SECONDS = 0.04
_MIN_WRITES_INTERVAL_SECONDS = 0.2
_QUERIES_PER_HEAL_WINDOW = 100
_MAX_QUERIES_PER_SECOND = 400


class StoreWatch:
    def __init__(
        self,
        context: NodeContext,
        timeline: Timeline,
        history: HistoryClient,
        get_heals: Callable[[], HealsByAction],
    ) -> None:
        self._history = history
        self._get_heals = get_heals
        self._network = context.network
        self._spec = context.spec
        self._timeline = timeline
        self._placements = get_placement_cache(context)
        self._interval = context.spec.contract.heal_window / _QUERIES_PER_HEAL_WINDOW
        self._placement_interval = max(self._interval, _MIN_PLACEMENT_INTERVAL_SECONDS)
        self._statuses: dict[ServerSet, TimedStatus] = {}
        self._recent_writes: dict[int, list[int]] = {}
        self.capabilities: dict[Role, dict[int, ServerCapabilities]] = {r: {} for r in STORE_ROLES}
        self.requests = SourceRequests()
        self.verification: VerificationPlan | None = None
        self.is_load_paused = False

    def get_state(self, phase_seconds: float) -> StoreState:
        now_seconds, placements = self._timeline.get_time(), self._placements
        placement_age = asyncio.get_running_loop().time() - placements.refresh_begin_time
        return StoreState(
            now_seconds=now_seconds,
            phase_seconds=phase_seconds,
            health=self._timeline.health,
            placement=placements.index if placements.index.locations else None,
            placement_seconds=now_seconds - placement_age,
            is_placement_current=placements.is_current(self._placement_interval),
            capabilities=self.capabilities["server"],
            client_capabilities=self.capabilities["client"],
            metadata_capabilities=self.capabilities["metadata"],
            statuses=self._statuses,
            recent_writes=self._recent_writes,
            heals=self._get_heals(),
            verification=self.verification,
            is_load_paused=self.is_load_paused,
        )

    async def load_capabilities(self) -> None:
        """Return once the agent of every node of the store has answered."""

        async def query_agent(role: Role, machine_index: int) -> None:
            name = ProcessKind.AGENT.get_name(machine_index)
            while True:
                with contextlib.suppress(RpcError):
                    return self.capabilities[role].update(
                        await self._network.call(
                            name, GET_CAPABILITIES, role, _CALL_TIMEOUT_SECONDS
                        )
                    )
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

        async with asyncio.TaskGroup() as group:
            for role in STORE_ROLES:
                for machine_index in set(self._spec.machine_indexes.get(role, ())):
                    group.create_task(query_agent(role, machine_index))

    async def poll_placement(self) -> NoReturn:
        await self._placements.follow(self._placement_interval)

    async def poll_statuses(self) -> NoReturn:
        """Each set has its own query, so that an agent that does not answer delays no other."""
        queries: dict[ServerSet, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                sets = self.requests.status_sets
                queries = {servers: task for servers, task in queries.items() if not task.done()}
                self._statuses = {key: self._statuses[key] for key in sets if key in self._statuses}
                for servers in sets:
                    if servers not in queries:
                        queries[servers] = group.create_task(self._query_status(servers))
                pause = len(sets) / _MAX_QUERIES_PER_SECOND
                await asyncio.sleep(
                    max(pause, min(self._interval, 1), _MIN_STATUS_INTERVAL_SECONDS)
                )

    async def poll_recent_writes(self) -> NoReturn:
        shard_count = self._spec.layout.shard_count
        while True:
            servers = set(self.requests.aimed_servers)
            self._recent_writes = {
                index: await sample_server_blocks(self._history, shard_count, index)
                for index in servers
            }
            pause = len(servers) * shard_count / _MAX_QUERIES_PER_SECOND
            await asyncio.sleep(max(pause, _MIN_WRITES_INTERVAL_SECONDS))

    async def _query_status(self, servers: ServerSet) -> None:
        seconds, agent = self._timeline.get_time(), self._spec.get_agent_name("server", servers[0])
        try:
            status = await self._network.call(
                agent, GET_SET_STATUS, list(servers), _CALL_TIMEOUT_SECONDS
            )
        except RpcError as error:
            logger.debug("no status of replica set %s: %s", servers, error)
            self._statuses.pop(servers, None)
        else:
            self._statuses[servers] = TimedStatus(seconds, status)
