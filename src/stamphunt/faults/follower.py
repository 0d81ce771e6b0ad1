"""Records each fault in the timeline, orders it from its agent, and follows it to its end."""

import asyncio
import contextlib
import logging
import math
import random
from collections.abc import Awaitable, Coroutine, Sequence
from typing import Any

from stamphunt.clock.samples import bound_past_time
from stamphunt.faults.actions.partition import list_colocated_servers
from stamphunt.faults.generator.state import PlannedFault
from stamphunt.faults.links.rules import list_order_machines
from stamphunt.faults.protocol import (
    GET_FAULT_AGES,
    HAS_UNFINISHED_FAULTS,
    POLL_SECONDS,
    RUN_FAULT,
    FaultOrder,
    FaultState,
    FaultStatus,
)
from stamphunt.faults.timeline import FaultTimes, Timeline
from stamphunt.model.fault_event import (
    CHECKER_PROCESS_DETAIL,
    COLOCATED_SUFFIX,
    FaultEvent,
    get_table_index,
)
from stamphunt.model.fault_settings import FaultSettings
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.sides import list_affected_nodes
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets.registry import list_store_services
from stamphunt.transport.method import RpcError
from stamphunt.transport.task_set import TaskSet

logger = logging.getLogger(__name__)

_CHECK_INTERVAL_SECONDS = 0.05
_RETRY_DELAY_SECONDS = 0.2
_UNDO_POLL_SECONDS = 1.0
_AGES_TIMEOUT_SECONDS = 1.0
_SILENT_AGENT_TIMEOUT_SECONDS = 30.0
_FINAL_STATES = ("ended", "stuck")
_STATE_ORDER: tuple[FaultState, ...] = ("applying", "active", "stuck", "ended")


class FaultFollower:
    def __init__(self, context: NodeContext, timeline: Timeline) -> None:
        self._network = context.network
        self._spec = context.spec
        self._has_services = bool(list_store_services(context.spec.scenario))
        self._timeline = timeline
        # By event ID, for open events: the run seconds until which the end is worth waiting for.
        self._wait_deadlines: dict[str, float] = {}
        self._followed_ids: set[str] = set()
        self._undelivered_ids: set[str] = set()  # of orders that an agent has not acknowledged
        self._saving_since: dict[str, float] = {}  # run seconds, by an occurrence's first event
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
            self._followed_ids.update(fault.event_id for fault in faults)
            self._undelivered_ids.update(fault.event_id for fault in faults)
            if get_table_index(first_id := faults[0].event_id) is not None:
                self._saving_since[first_id] = self._timeline.get_time()
            self._start_task(self._order_faults(first_id, asyncio.gather(*saves)))

    def get_order_wait(self) -> float:
        """Return the seconds for which the oldest order of a listed fault has not been durable."""
        now = self._timeline.get_time()
        return now - min(self._saving_since.values(), default=now)

    async def wait_for_change(self) -> None:
        """Return when a fault has taken effect or has ended."""
        await self._changed.wait()
        self._changed.clear()

    async def wait_until_idle(self) -> None:
        """Return when each fault has ended, or will stay open in the timeline.

        It stays open if it or another fault of its node lasts forever, if undoing it failed, or
        if its agent has stopped answering. Call it at the end of a phase: a fault whose order has
        not arrived by then is marked as late.
        """
        self._follow_open_events()
        await asyncio.gather(
            *(
                self._timeline.update_event(event.id, is_late=True)
                for event in self._timeline.get_open_events()
                if _get_order_id(event) in self._undelivered_ids
            )
        )
        while any(map(self._is_awaited, self._timeline.get_open_events())):
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)

    async def end_undone_events(self) -> None:
        """For `verify`: end the events that the run left open, once their faults are undone.

        A starting agent undoes its unfinished faults, and restarts the servers that stamphunt runs.
        Only the user knows whether another tool's fault on any other server has ended.
        """

        async def end_event(event: FaultEvent) -> None:
            assert event.role != "machine"
            machines = self._spec.machine_indexes.get(event.role, [])[event.index : event.index + 1]
            for machine in machines or range(len(self._spec.machine_names)):
                while await self._has_unfinished_faults(machine):
                    await asyncio.sleep(_UNDO_POLL_SECONDS)
            await self._timeline.end_event(event.id)

        await gather_results(
            end_event(event)
            for event in self._timeline.get_open_events()
            if event.planned or (event.action == "external" and self._has_services)
        )

    async def _has_unfinished_faults(self, machine_index: int) -> bool:
        """Return True if the agent does not answer."""
        agent = ProcessKind.AGENT.get_name(machine_index)
        try:
            return await self._network.call(agent, HAS_UNFINISHED_FAULTS, None, 2 * POLL_SECONDS)
        except RpcError:
            return True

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
            "sides": tuple(map(tuple, settings.sides)),
        }
        nodes = list_affected_nodes(self._spec, settings) or [(settings.role, node_index)]
        if self._has_services:
            servers = list_colocated_servers(self._spec, settings, node_index)
            nodes += [("server", index) for index in servers]
        is_listed = settings is self._get_listed_settings(event_id)
        return [
            self._timeline.begin_event(
                event_id=_make_colocated_id(event_id, role, index) if slot else event_id,
                role=role,
                index=index,
                settings=None if is_listed or slot else settings,
                **shared,
            )
            for slot, (role, index) in enumerate(nodes)
        ]

    async def _order_faults(self, first_id: str, saving: Awaitable[list[FaultEvent]]) -> None:
        self._follow_events(await saving)
        self._saving_since.pop(first_id, None)

    def _follow_open_events(self) -> None:
        planned = (event for event in self._timeline.get_open_events() if event.planned)
        self._follow_events([e for e in planned if _get_order_id(e) not in self._followed_ids])

    def _follow_events(self, events: list[FaultEvent]) -> None:
        by_order: dict[str, list[str]] = {}
        for event in events:
            by_order.setdefault(_get_order_id(event), []).append(event.id)
        self._followed_ids.update(by_order)
        self._undelivered_ids.update(_get_order_id(e) for e in events if e.applied_seconds is None)
        for order_id, event_ids in by_order.items():
            self._start_task(self._follow_event(order_id, event_ids))

    async def _follow_event(self, event_id: str, event_ids: list[str]) -> None:
        timeline = self._timeline
        event = timeline.get_event(event_id)  # None if only its colocated events are durable
        if event and await self._follow_order(event, event_ids) == "stuck":
            # The event stays open: the heal window of a node that is not back must not start.
            self._wait_deadlines[event_id] = -math.inf
            for item in event_ids:
                timeline.times[item].earliest_end = math.inf
            return
        ending = asyncio.gather(*map(timeline.end_event, event_ids))
        self._changed.set()
        await ending
        self._followed_ids.discard(event_id)
        self._undelivered_ids.discard(event_id)

    async def _follow_order(self, event: FaultEvent, event_ids: list[str]) -> str:
        """Copy the agents' status to `event_ids` until it is final. Return the final state."""
        order = FaultOrder(
            id=event.id,
            settings=self._get_settings(event.id),
            index=event.index,
            seed=self._make_seed(event.id),
        )
        machines = list_order_machines(self._spec, order, self._has_services)
        statuses = dict.fromkeys(machines, FaultStatus())
        polls: dict[int, asyncio.Task[FaultStatus | None]] = {}
        times = {machine: FaultTimes() for machine in machines}
        silent: set[int] = set()
        answered: set[int] = set()
        status = FaultStatus()
        try:
            while status.state not in _FINAL_STATES:
                for machine, known in statuses.items():
                    if machine not in polls and known.state not in _FINAL_STATES:
                        last_status = known if machine in answered else None
                        polls[machine] = asyncio.create_task(
                            self._poll_agent(machine, order, last_status, times[machine])
                        )
                done, _ = await asyncio.wait(polls.values(), return_when=asyncio.FIRST_COMPLETED)
                for machine in [machine for machine, task in polls.items() if task in done]:
                    reply = polls.pop(machine).result()
                    statuses[machine] = reply or statuses[machine]
                    (silent.discard if reply else silent.add)(machine)
                    if reply:
                        answered.add(machine)
                if not silent:
                    self._wait_deadlines.pop(order.id, None)
                # The events of a machine that is gone cover its links, so the others go on.
                lost = silent and silent & self._list_unreachable_machines()
                if answered and statuses.keys() <= answered | lost:
                    self._undelivered_ids.discard(order.id)
                remaining = [item for machine, item in statuses.items() if machine not in lost]
                previous, status = status, _merge_statuses(remaining or [status])
                self._record_times(event_ids, list(times.values()))
                await self._record_status(event_ids, previous, status)
        finally:
            for task in polls.values():
                task.cancel()
        return status.state

    def _record_times(self, event_ids: list[str], machines: list[FaultTimes]) -> None:
        """A fault on several machines begins with the first of them, and ends with the last."""
        for times in (self._timeline.times[event_id] for event_id in event_ids):
            times.latest_begin = min(times.latest_begin, *(item.latest_begin for item in machines))
            times.earliest_end = max(times.earliest_end, *(item.earliest_end for item in machines))
            times.latest_end = max(item.latest_end for item in machines)

    async def _record_status(
        self, event_ids: list[str], previous: FaultStatus, status: FaultStatus
    ) -> None:
        event = self._timeline.get_event(event_ids[0])
        assert event is not None
        changes = {
            name: getattr(status, name)
            for name in ("confirmed", "skipped", "error", "detail", "observed_calls")
            if getattr(status, name) != getattr(previous, name)
        }
        if event.applied_seconds is None and (status.state != "applying" or status.error):
            changes["applied_seconds"] = self._timeline.get_time()
        if event.triggered_seconds is None and status.triggered:
            changes["triggered_seconds"] = self._timeline.get_time()
        is_triggered = status.triggered or event.triggered_seconds is not None
        if (
            status.needs_trigger
            and not is_triggered
            and status.state == "ended"
            and status.confirmed
        ):
            changes |= {"confirmed": False, "skipped": True}
        if changes:
            saving = asyncio.gather(
                *(self._timeline.update_event(event_id, **changes) for event_id in event_ids)
            )
            self._changed.set()
            await saving

    def _list_unreachable_machines(self) -> set[int]:
        return {
            self._spec.machine_indexes[event.role][event.index]
            for event in self._timeline.get_open_events()
            if event.action == "unreachable" and event.role != "machine"
        }

    def _make_seed(self, event_id: str) -> int:
        """A fault keeps its `id` in `replay.toml`, and so its seed."""
        name = self._get_settings(event_id).id or event_id
        return random.Random(f"{self._spec.scenario.seed}/{name}").getrandbits(31)

    async def _poll_agent(
        self, machine_index: int, order: FaultOrder, known: FaultStatus | None, times: FaultTimes
    ) -> FaultStatus | None:
        """Return None if the agent does not answer. Narrow the machine's `times`."""
        agent, sent_seconds = ProcessKind.AGENT.get_name(machine_index), self._timeline.get_time()
        try:
            status = await self._network.call(agent, RUN_FAULT, (order, known), 2 * POLL_SECONDS)
        except RpcError as error:
            if order.id not in self._wait_deadlines:
                logger.warning("no status of fault %s: %s", order.id, error)
                deadline = self._timeline.get_time() + _SILENT_AGENT_TIMEOUT_SECONDS
                self._wait_deadlines[order.id] = deadline
            await asyncio.sleep(_RETRY_DELAY_SECONDS)
            return None
        if status.state != "applying":
            times.latest_begin = min(times.latest_begin, self._timeline.get_time())
        if status.state == "ended":
            await self._fetch_times(agent, order.id, times)
        else:
            times.earliest_end = sent_seconds
        return status

    async def _fetch_times(self, agent: str, order_id: str, times: FaultTimes) -> None:
        """A status has no times: it may have waited for this process, or be for a successor."""
        times.latest_end = sent_seconds = self._timeline.get_time()
        with contextlib.suppress(RpcError):
            call = self._network.call(agent, GET_FAULT_AGES, order_id, _AGES_TIMEOUT_SECONDS)
            if ages := await call:
                request = sent_seconds, self._timeline.get_time()
                latest_begin = bound_past_time(*request, ages.applied_seconds)[1]
                earliest_end, latest_end = bound_past_time(*request, ages.ended_seconds)
                times.latest_begin = min(times.latest_begin, latest_begin)
                times.earliest_end = max(times.earliest_end, earliest_end)
                times.latest_end = min(times.latest_end, latest_end)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._tasks.start_task(coroutine).add_done_callback(self._finish_task)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled() and (error := task.exception()) and not self._failure.done():
            self._failure.set_exception(error)


def _merge_statuses(statuses: Sequence[FaultStatus]) -> FaultStatus:
    """A fault on several machines is as far as the slowest of them."""
    return FaultStatus(
        state=min((status.state for status in statuses), key=_STATE_ORDER.index),
        confirmed=all(status.confirmed for status in statuses),
        skipped=any(status.skipped for status in statuses),
        error="; ".join(dict.fromkeys(status.error for status in statuses if status.error)),
        triggered=any(status.triggered for status in statuses),
        needs_trigger=any(status.needs_trigger for status in statuses),
        detail=statuses[0].detail,
        observed_calls=statuses[0].observed_calls,
    )


def _make_colocated_id(order_id: str, role: str, index: int) -> str:
    return f"{order_id}{COLOCATED_SUFFIX}-{'' if role == 'server' else role}{index}"


def _get_order_id(event: FaultEvent) -> str:
    return event.id.partition(COLOCATED_SUFFIX)[0]


def _describe_settings(fault: FaultSettings) -> str:
    match fault.action:
        case "partition" | "delay_link" if fault.sides:
            direction = "outbound" if fault.action == "delay_link" else fault.direction
            first, *others = (", ".join(side) for side in fault.sides)
            separator = {"both": " | ", "outbound": " > ", "inbound": " < "}[direction]
            return first + separator + " | ".join(others)
        case "partition" if fault.direction != "both":
            return fault.direction
        case "kill" | "pause" if fault.process in ("relay", "client"):
            return CHECKER_PROCESS_DETAIL
        case "slow_disk":
            return f"{fault.delay:g} s per sync"
        case "corrupt_disk" if fault.file is not None:
            last_block = fault.block + fault.block_count - 1
            return f"{fault.damage} in file {fault.file}, blocks {fault.block} to {last_block}"
    return fault.name
