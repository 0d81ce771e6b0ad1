"""Keeps current what the sources of faults know about the store, apart from the timeline."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable
from typing import NoReturn

from stamphunt.faults.generator.state import PlacementIndex, ServerSet, StoreState, TimedStatus
from stamphunt.faults.protocol import GET_CAPABILITIES, GET_SET_STATUS, ServerCapabilities
from stamphunt.faults.timeline import Timeline
from stamphunt.model.placement import Placement
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.placement_client import PlacementUnavailableError
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

_CALL_TIMEOUT_SECONDS = 10.0
_RETRY_DELAY_SECONDS = 0.5
_MIN_PLACEMENT_INTERVAL_SECONDS = 0.05
_PLACEMENT_PAUSE_FACTOR = 4  # times the duration of a query, so that a slow store is mostly idle
_MIN_STATUS_INTERVAL_SECONDS = 0.04
_QUERIES_PER_HEAL_WINDOW = 100
_MAX_STATUS_QUERIES_PER_SECOND = 400


class StoreWatch:
    def __init__(
        self,
        context: NodeContext,
        timeline: Timeline,
        query_placement: Callable[[], Awaitable[Placement]],
    ) -> None:
        self._network = context.network
        self._spec = context.spec
        self._timeline = timeline
        self._query_placement = query_placement
        self._interval = context.spec.contract.heal_window / _QUERIES_PER_HEAL_WINDOW
        self._placement: PlacementIndex | None = None
        self._placement_seconds = -math.inf
        self._placement_expiry_seconds = -math.inf
        self._statuses: dict[ServerSet, TimedStatus] = {}
        self.capabilities: dict[int, ServerCapabilities] = {}

    def get_state(self, phase_seconds: float) -> StoreState:
        now_seconds = self._timeline.get_time()
        return StoreState(
            now_seconds=now_seconds,
            phase_seconds=phase_seconds,
            health=self._timeline.health,
            placement=self._placement,
            placement_seconds=self._placement_seconds,
            is_placement_current=now_seconds < self._placement_expiry_seconds,
            capabilities=self.capabilities,
            statuses=self._statuses,
        )

    async def load_capabilities(self) -> None:
        """Return once the agent of every server has answered."""

        async def query_agent(machine_index: int) -> None:
            name = ProcessKind.AGENT.get_name(machine_index)
            while True:
                with contextlib.suppress(RpcError):
                    return self.capabilities.update(
                        await self._network.call(
                            name, GET_CAPABILITIES, None, _CALL_TIMEOUT_SECONDS
                        )
                    )
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

        await asyncio.gather(*map(query_agent, set(self._spec.machine_indexes["server"])))

    async def poll_placement(self) -> NoReturn:
        while True:
            begin_seconds = self._timeline.get_time()
            try:
                placement = await self._query_placement()
            except PlacementUnavailableError as error:
                logger.info("no destructive fault starts without the placement: %s", error)
                self._placement_expiry_seconds = -math.inf
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
                continue
            if self._placement is None or self._placement.placement is not placement:
                self._placement = PlacementIndex(placement, self._spec.layout)
            end_seconds = self._timeline.get_time()
            pause = _PLACEMENT_PAUSE_FACTOR * (end_seconds - begin_seconds)
            pause = max(pause, self._interval, _MIN_PLACEMENT_INTERVAL_SECONDS)
            self._placement_seconds = begin_seconds
            self._placement_expiry_seconds = end_seconds + 2 * pause + _RETRY_DELAY_SECONDS
            await asyncio.sleep(pause)

    async def poll_statuses(self, get_sets: Callable[[], list[ServerSet]]) -> NoReturn:
        """Each set has its own query, so that an agent that does not answer delays no other."""
        queries: dict[ServerSet, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                sets = get_sets()
                queries = {servers: task for servers, task in queries.items() if not task.done()}
                self._statuses = {key: self._statuses[key] for key in sets if key in self._statuses}
                for servers in sets:
                    if servers not in queries:
                        queries[servers] = group.create_task(self._query_status(servers))
                pause = len(sets) / _MAX_STATUS_QUERIES_PER_SECOND
                await asyncio.sleep(
                    max(pause, min(self._interval, 1), _MIN_STATUS_INTERVAL_SECONDS)
                )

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
