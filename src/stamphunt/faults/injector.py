"""The coordinator's side: starts the scheduled faults, and follows each one to its end."""

import asyncio
import logging
import math
from collections.abc import Callable, Coroutine
from typing import Any

from stamphunt.faults.generator import schedule
from stamphunt.faults.protocol import POLL_SECONDS, RUN_FAULT, FaultStatus
from stamphunt.faults.timeline import Timeline
from stamphunt.model.roles import Role
from stamphunt.model.timeline import FaultEvent
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.registry import load_adapter
from stamphunt.transport.method import RpcError
from stamphunt.transport.task_set import TaskSet

logger = logging.getLogger(__name__)

_CHECK_INTERVAL_SECONDS = 0.05
_RETRY_DELAY_SECONDS = 0.2
_SILENT_AGENT_TIMEOUT_SECONDS = 30.0
_BYSTANDER_SUFFIX = "-bystander"


class FaultInjector:
    def __init__(self, context: NodeContext, timeline: Timeline) -> None:
        self._context = context
        self._spec = context.spec
        self._timeline = timeline
        # By event ID, for open events: the run seconds until which the end is worth waiting for.
        self._wait_deadlines: dict[str, float] = {}
        self._followed_ids: set[str] = set()
        self._tasks = TaskSet()
        self._failure: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def run(self) -> None:
        """Follow the faults that an earlier coordinator started, and raise any task's error."""
        self._follow_open_events()
        try:
            await asyncio.shield(self._failure)
        finally:
            self._tasks.cancel_tasks()

    async def run_phase(self, phase: str, get_elapsed_seconds: Callable[[], float]) -> None:
        """Run until cancelled. A fault that has been recorded runs to its end nevertheless."""
        for occurrence in schedule.list_occurrences(self._spec, phase):
            while (delay := occurrence.seconds - get_elapsed_seconds()) > 0:
                await asyncio.sleep(min(delay, 1.0))
            # After a stall, a periodic fault starts once, not once per missed period.
            period = self._spec.scenario.faults[occurrence.fault_index].every
            if not period or -delay < max(period, 1.0):
                await asyncio.shield(self._start_task(self._start_occurrence(occurrence)))
        await asyncio.Event().wait()

    async def wait_until_idle(self) -> None:
        """Return when each fault has ended, or will stay open in the timeline.

        It stays open if it or another fault of its node lasts forever, if undoing it failed, or
        if its agent has stopped answering.
        """
        self._follow_open_events()
        while any(map(self._is_awaited, self._timeline.get_events())):
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)

    def _is_awaited(self, event: FaultEvent) -> bool:
        if not event.planned or event.end_seconds is not None:
            return False
        event_id = event.id.partition(_BYSTANDER_SUFFIX)[0]
        if self._wait_deadlines.get(event_id, math.inf) < self._timeline.get_time():
            return False
        return not any(
            (other.role, other.index) == (event.role, event.index)
            and other.planned
            and other.confirmed
            and other.end_seconds is None
            and other.action in (event.action, "pause")
            and schedule.make_order(self._spec, other).settings.duration == "forever"
            for other in self._timeline.get_events()
        )

    async def _start_occurrence(self, occurrence: schedule.Occurrence) -> None:
        timeline, fault = self._timeline, self._spec.scenario.faults[occurrence.fault_index]
        indexes = schedule.select_nodes(
            self._spec, occurrence, timeline.get_events(), timeline.get_time()
        )
        nodes: dict[str, tuple[Role, int]] = {
            occurrence.get_event_id(slot): (fault.role, index) for slot, index in enumerate(indexes)
        }
        victims = [event_id for event_id in nodes if timeline.get_event(event_id) is None]
        if load_adapter(self._spec.scenario.target.adapter).services:
            for event_id in victims:
                for index in schedule.list_colocated_servers(self._spec, fault, nodes[event_id][1]):
                    nodes[f"{event_id}{_BYSTANDER_SUFFIX}-{index}"] = "server", index
        # Invariant: no order is sent before its event is durable.
        self._followed_ids.update(victims)
        await asyncio.gather(
            *(
                timeline.begin_event(
                    action=fault.action,
                    role=role,
                    index=index,
                    heal_window_seconds=fault.heal_window,
                    event_id=event_id,
                )
                for event_id, (role, index) in nodes.items()
                if timeline.get_event(event_id) is None
            )
        )
        for event_id in victims:
            self._start_task(self._follow_event(event_id))

    def _follow_open_events(self) -> None:
        for event in self._timeline.get_events():
            event_id = event.id.partition(_BYSTANDER_SUFFIX)[0]
            if event.planned and event.end_seconds is None and event_id not in self._followed_ids:
                self._followed_ids.add(event_id)
                self._start_task(self._follow_event(event_id))

    async def _follow_event(self, event_id: str) -> None:
        timeline = self._timeline
        event_ids = [
            event.id
            for event in timeline.get_events()
            if event.id.partition(_BYSTANDER_SUFFIX)[0] == event_id
        ]
        if (event := timeline.get_event(event_id)) is None:  # only its bystanders became durable
            await asyncio.gather(*map(timeline.end_event, event_ids))
            return
        order = schedule.make_order(self._spec, event)
        agent = self._spec.get_agent_name(order.settings.role, order.index)
        status = FaultStatus()
        while status.state not in ("ended", "stuck"):
            try:
                latest = await self._context.network.call(
                    agent, RUN_FAULT, (order, status), 2 * POLL_SECONDS
                )
            except RpcError as error:
                if event_id not in self._wait_deadlines:
                    logger.warning("no status of fault %s: %s", event_id, error)
                    deadline = timeline.get_time() + _SILENT_AGENT_TIMEOUT_SECONDS
                    self._wait_deadlines[event_id] = deadline
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
                continue
            self._wait_deadlines.pop(event_id, None)
            if (latest.confirmed, latest.error) != (status.confirmed, status.error):
                for each_id in event_ids:
                    await timeline.update_event(
                        each_id, confirmed=latest.confirmed, error=latest.error
                    )
            status = latest
        if status.state == "stuck":
            # The event stays open: the heal window of a node that is not back must not start.
            self._wait_deadlines[event_id] = -math.inf
        else:
            await asyncio.gather(*map(timeline.end_event, event_ids))

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self._tasks.start_task(coroutine)
        task.add_done_callback(self._finish_task)
        return task

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled() and (error := task.exception()) and not self._failure.done():
            self._failure.set_exception(error)
