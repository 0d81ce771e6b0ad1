"""Records each fault in the timeline, orders it from its agent, and follows it to its end."""

import asyncio
import logging
import math
import random
from collections.abc import Awaitable, Coroutine, Sequence
from typing import Any

from stamphunt.faults.actions.partition import list_colocated_servers
from stamphunt.faults.generator.schedule import get_table_index
from stamphunt.faults.generator.state import PlannedFault
from stamphunt.faults.protocol import POLL_SECONDS, RUN_FAULT, FaultOrder, FaultStatus
from stamphunt.faults.timeline import Timeline
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.fault_settings import FaultSettings
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.registry import load_adapter
from stamphunt.transport.method import RpcError
from stamphunt.transport.task_set import TaskSet

logger = logging.getLogger(__name__)

_CHECK_INTERVAL_SECONDS = 0.05
_RETRY_DELAY_SECONDS = 0.2
_SILENT_AGENT_TIMEOUT_SECONDS = 30.0
_COLOCATED_SUFFIX = "-colocated"


def is_colocated(event: FaultEvent) -> bool:
    """Return whether `event` is that of a server which shares the machine of a fault's victim."""
    return _COLOCATED_SUFFIX in event.id


class FaultFollower:
    def __init__(self, context: NodeContext, timeline: Timeline) -> None:
        self._network = context.network
        self._spec = context.spec
        self._timeline = timeline
        # By event ID, for open events: the run seconds until which the end is worth waiting for.
        self._wait_deadlines: dict[str, float] = {}
        self._followed_ids: set[str] = set()
        self._tasks = TaskSet()
        self._changed = asyncio.Event()
        self._failure: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def run(self) -> None:
        """Follow the faults that an earlier coordinator started, and raise any task's error."""
        self._follow_open_events()
        try:
            await asyncio.shield(self._failure)
        finally:
            self._tasks.cancel_tasks()

    def start_faults(self, faults: Sequence[PlannedFault]) -> None:
        """Add the events at once. The orders go out together, once all events are durable."""
        if faults:
            saves = [save for fault in faults for save in self._begin_events(fault)]
            event_ids = [fault.event_id for fault in faults]
            self._followed_ids.update(event_ids)
            self._start_task(self._order_faults(asyncio.gather(*saves), event_ids))

    async def wait_for_change(self) -> None:
        """Return when a fault has taken effect or has ended."""
        await self._changed.wait()
        self._changed.clear()

    async def wait_until_idle(self) -> None:
        """Return when each fault has ended, or will stay open in the timeline.

        It stays open if it or another fault of its node lasts forever, if undoing it failed, or
        if its agent has stopped answering.
        """
        self._follow_open_events()
        while any(map(self._is_awaited, self._timeline.get_open_events())):
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)

    def _is_awaited(self, event: FaultEvent) -> bool:
        deadline = self._wait_deadlines.get(_get_order_id(event), math.inf)
        if not event.planned or deadline < self._timeline.get_time():
            return False
        return not any(
            (other.role, other.index) == (event.role, event.index)
            and other.planned
            and other.confirmed
            and other.action in (event.action, "pause")
            and self._get_settings(_get_order_id(other)).duration == "forever"
            for other in self._timeline.get_open_events()
        )

    def _get_listed_settings(self, event_id: str) -> FaultSettings | None:
        index = get_table_index(event_id)
        return None if index is None else self._spec.scenario.faults[index]

    def _get_settings(self, event_id: str) -> FaultSettings:
        settings = self._timeline.get_settings(event_id) or self._get_listed_settings(event_id)
        assert settings is not None
        return settings

    def _begin_events(self, fault: PlannedFault) -> list[Awaitable[FaultEvent]]:
        event_id, settings, node_index = fault
        shared: dict[str, Any] = {
            "action": settings.action,
            "heal_window_seconds": settings.heal_window,
            "detail": _describe_settings(settings),
            "sequence_id": settings.sequence_id,
            "sequence_class": settings.sequence_class,
        }
        is_listed = settings is self._get_listed_settings(event_id)
        saves = [
            self._timeline.begin_event(
                event_id=event_id,
                role=settings.role,
                index=node_index,
                settings=None if is_listed else settings,
                **shared,
            )
        ]
        colocated_servers = list_colocated_servers(self._spec, settings, node_index)
        if colocated_servers and load_adapter(self._spec.scenario.target.adapter).services:
            saves += [
                self._timeline.begin_event(
                    event_id=f"{event_id}{_COLOCATED_SUFFIX}-{index}",
                    role="server",
                    index=index,
                    **shared,
                )
                for index in colocated_servers
            ]
        return saves

    async def _order_faults(self, saving: Awaitable[object], event_ids: list[str]) -> None:
        await saving
        for event_id in event_ids:
            self._start_task(self._follow_event(event_id))

    def _follow_open_events(self) -> None:
        for event in self._timeline.get_open_events():
            if event.planned and (event_id := _get_order_id(event)) not in self._followed_ids:
                self._followed_ids.add(event_id)
                self._start_task(self._follow_event(event_id))

    async def _follow_event(self, event_id: str) -> None:
        timeline = self._timeline
        event_ids = [e.id for e in timeline.get_open_events() if _get_order_id(e) == event_id]
        event = timeline.get_event(event_id)  # None if only its colocated events are durable
        if event and await self._follow_order(event, event_ids) == "stuck":
            # The event stays open: the heal window of a node that is not back must not start.
            self._wait_deadlines[event_id] = -math.inf
            return
        ending = asyncio.gather(*map(timeline.end_event, event_ids))
        self._changed.set()
        await ending
        self._followed_ids.discard(event_id)

    async def _follow_order(self, event: FaultEvent, event_ids: list[str]) -> str:
        """Copy the agent's status to `event_ids` until it is final. Return the final state."""
        order = FaultOrder(
            id=event.id,
            settings=self._get_settings(event.id),
            index=event.index,
            seed=self._make_seed(event.id),
        )
        status, applied_seconds = FaultStatus(), event.applied_seconds
        while status.state not in ("ended", "stuck"):
            previous, status = status, await self._poll_agent(order, status)
            changes = {
                name: getattr(status, name)
                for name in ("confirmed", "skipped", "error")
                if getattr(status, name) != getattr(previous, name)
            }
            if applied_seconds is None and status != previous:
                changes["applied_seconds"] = applied_seconds = self._timeline.get_time()
            if changes:
                saving = asyncio.gather(
                    *(self._timeline.update_event(event_id, **changes) for event_id in event_ids)
                )
                self._changed.set()
                await saving
        return status.state

    def _make_seed(self, event_id: str) -> int:
        """A fault keeps its `id` in `replay.toml`, and so its seed."""
        name = self._get_settings(event_id).id or event_id
        return random.Random(f"{self._spec.scenario.seed}/{name}").getrandbits(31)

    async def _poll_agent(self, order: FaultOrder, known: FaultStatus) -> FaultStatus:
        agent = self._spec.get_agent_name(order.settings.role, order.index)
        while True:
            try:
                status = await self._network.call(
                    agent, RUN_FAULT, (order, known), 2 * POLL_SECONDS
                )
            except RpcError as error:
                if order.id not in self._wait_deadlines:
                    logger.warning("no status of fault %s: %s", order.id, error)
                    deadline = self._timeline.get_time() + _SILENT_AGENT_TIMEOUT_SECONDS
                    self._wait_deadlines[order.id] = deadline
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
            else:
                self._wait_deadlines.pop(order.id, None)
                return status

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._tasks.start_task(coroutine).add_done_callback(self._finish_task)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled() and (error := task.exception()) and not self._failure.done():
            self._failure.set_exception(error)


def _get_order_id(event: FaultEvent) -> str:
    return event.id.partition(_COLOCATED_SUFFIX)[0]


def _describe_settings(fault: FaultSettings) -> str:
    match fault.action:
        case "partition" if fault.direction != "both":
            return fault.direction
        case "slow_disk":
            return f"{fault.delay:g} s per sync"
        case "corrupt_disk" if fault.file is not None:
            last_block = fault.block + fault.block_count - 1
            return f"{fault.damage} in file {fault.file}, blocks {fault.block} to {last_block}"
    return fault.name
