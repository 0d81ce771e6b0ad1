"""Appends the timeline's faults, the machines' stalls and their watermark to every shard's log.

Times are run seconds until they are converted. Here those continue below the start of this process,
at the rate of real time, and so reach the time in which no coordinator ran.
"""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Iterable
from typing import NamedTuple, NoReturn

from msgspec import Struct, structs

from stamphunt.clock.client import ClockClient
from stamphunt.clock.machine import NO_CLOCK, read_boot_id
from stamphunt.clock.samples import ClockSample, ClockSamples
from stamphunt.coordinator.machine_reports import MachineReports, StallBounds
from stamphunt.coordinator.monitor import OUTAGE_ACTIONS
from stamphunt.faults.protocol import POLL_SECONDS
from stamphunt.faults.timeline import FaultTimes, Timeline
from stamphunt.journal.client import JournalClient
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.fault_event import STALL_ACTION, FaultEvent
from stamphunt.model.fault_log import (
    FaultInterval,
    FaultUpdate,
    FaultWatermark,
    Instant,
    TimeBounds,
)
from stamphunt.model.messages import MessageType, encode_message
from stamphunt.model.roles import Role
from stamphunt.model.run import select_metadata_machines
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets.server_registry import ServerRegistry

_STANDBY_SAMPLE_INTERVAL_SECONDS = 2.0
_MAX_STANDBY_SAMPLES = 600
_STATE_KEY = "timeline/fault_log"
_MIN_INTERVAL_SECONDS = 0.2  # between two updates
_MAX_INTERVAL_SECONDS = 1.0
# Beyond these, a machine or an open fault holds back only the watermark of its own nodes.
_MAX_REPORT_AGE_SECONDS = 1.5
_MAX_STATUS_AGE_SECONDS = 2 * POLL_SECONDS + 1.0


class _SavedState(Struct):
    """Where a successor continues. An outdated one only makes it resend more."""

    complete_seconds: float = 0.0  # every shard has the faults and stalls that ended before
    sample: ClockSample | None = None  # precedes that time; on the clock of the event loop
    boot_id: str = ""  # of that clock


class _Scope(NamedTuple):
    servers: tuple[int, ...] | None
    hosts: tuple[int, ...]


class _Watermark(NamedTuple):
    """Like FaultWatermark, in run seconds."""

    seconds: float
    end_seconds: float
    server_seconds: dict[int, float]
    host_seconds: dict[int, float]


class _PendingUpdate(NamedTuple):
    appends: list[asyncio.Future[int]]
    snapshot_seconds: float
    reported_seconds: float  # the watermark of the slowest machine
    complete_seconds: float  # also of the ends of open faults
    stalls: list[StallBounds]


class ClockSampler:
    """A standby samples too, so that it can date the faults that end before its takeover."""

    def __init__(self, context: NodeContext) -> None:
        self._clock = ClockClient(context, NO_CLOCK)
        self.standby_samples = deque[ClockSample](maxlen=_MAX_STANDBY_SAMPLES)

    async def take_sample(self) -> ClockSample:
        get_time = asyncio.get_running_loop().time
        sent_at = get_time()
        exchange = await self._clock.exchange_timestamps()
        return ClockSample(sent_at, get_time(), Instant(exchange.reference_time, exchange.epoch))

    async def sample_as_standby(self) -> NoReturn:
        while True:
            await asyncio.sleep(_STANDBY_SAMPLE_INTERVAL_SECONDS)
            self.standby_samples.append(await self.take_sample())


class FaultLogWriter:
    def __init__(
        self,
        context: NodeContext,
        timeline: Timeline,
        reports: MachineReports,
        journal: JournalClient,
    ) -> None:
        self._spec = spec = context.spec
        self._timeline = timeline
        self._reports = reports
        self._journal = journal
        self.sampler = ClockSampler(context)  # a standby replaces it with its own
        self._registry = ServerRegistry(context)
        self._stored_state = StoredValue(context.metadata, _STATE_KEY, _SavedState)
        self._samples: ClockSamples  # from the start of `run`
        self._metadata_machines = select_metadata_machines(spec.machine_indexes)
        self._node_indexes: dict[tuple[Role, int], list[int]] = {}  # by role and machine
        for role in ("server", "client"):
            for index, machine in enumerate(spec.machine_indexes[role]):
                self._node_indexes.setdefault((role, machine), []).append(index)
        self._machines = {machine for _, machine in self._node_indexes} | self._metadata_machines
        self._revision = 0  # of the timeline, at the last update
        self._pending_updates = asyncio.Queue[_PendingUpdate]()
        self._committed: _PendingUpdate | None = None  # the last one, on every shard
        self._has_commit = asyncio.Event()

    async def run(self) -> None:
        """No shard waits for another one, and none for the metadata store after the start."""
        state = await self._stored_state.load_value()
        first_instant = state.sample.instant if state.sample else Instant(0, 0)
        self._samples = ClockSamples(first_instant)
        if state.sample and state.boot_id == read_boot_id():
            self._samples.add_sample(state.sample)
        for sample in self.sampler.standby_samples:
            if sample.instant.time > first_instant.time:
                self._samples.add_sample(sample)
        for event in self._timeline.get_events():
            if event.end_seconds is not None and event.end_seconds < state.complete_seconds:
                self._timeline.times[event.id].is_end_logged = True
        await gather_results(
            [self._append_updates(), self._confirm_updates(), self._save_states(state)]
        )

    async def flush(self, watermark_seconds: float = -math.inf) -> None:
        """Return once every shard has what is known now, and a watermark of `watermark_seconds`."""
        start_seconds = self._timeline.get_time()
        self._timeline.changed.set()
        while not (
            (update := self._committed)
            and update.snapshot_seconds >= start_seconds
            and update.reported_seconds >= watermark_seconds
        ):
            await self._has_commit.wait()

    async def _append_updates(self) -> NoReturn:
        is_first = True
        while True:
            self._timeline.changed.clear()
            await self._append_update(is_first)
            is_first = False
            await asyncio.sleep(_MIN_INTERVAL_SECONDS)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_MAX_INTERVAL_SECONDS - _MIN_INTERVAL_SECONDS):
                    await self._timeline.changed.wait()

    async def _append_update(self, is_first: bool) -> None:
        """The snapshot precedes the sample, so that each of its times has an upper bound."""
        now, faults, stalls = self._timeline.get_time(), self._take_faults(), self._take_stalls()
        watermark, reported_seconds = self._compute_watermark(now)
        created_at = await self._add_sample()
        intervals = [self._convert_fault(event, times, now) for event, times in faults]
        intervals += [self._convert_stall(stall) for stall in stalls if self._is_recent(stall)]
        update = FaultUpdate(created_at, intervals, self._convert_watermark(watermark), is_first)
        records = encode_message(MessageType.FAULT_UPDATE, update)
        shards = range(self._spec.layout.shard_count)
        node_seconds = *watermark.server_seconds.values(), *watermark.host_seconds.values()
        complete_seconds = min(reported_seconds, watermark.end_seconds, *node_seconds)
        appends = [self._journal.append(shard, records) for shard in shards]
        self._pending_updates.put_nowait(
            _PendingUpdate(appends, now, reported_seconds, complete_seconds, stalls)
        )

    async def _confirm_updates(self) -> NoReturn:
        while True:
            update = await self._pending_updates.get()
            await asyncio.gather(*update.appends)
            self._reports.confirm_stalls(update.stalls)
            self._committed = update
            self._has_commit.set()
            self._has_commit.clear()

    async def _save_states(self, state: _SavedState) -> NoReturn:
        while True:
            await retry_until_available(self._registry.load)
            await asyncio.sleep(_MAX_INTERVAL_SECONDS)
            if self._committed:
                seconds = self._committed.complete_seconds
                sample = self._samples.get_previous_sample(self._timeline.get_loop_time(seconds))
                if sample and sample != state.sample:
                    state = _SavedState(seconds, sample, read_boot_id())
                    await self._stored_state.save_value(state)

    def _take_faults(self) -> list[tuple[FaultEvent, FaultTimes]]:
        timeline, faults = self._timeline, []
        for event in timeline.health.list_changes(self._revision):
            if event.action != STALL_ACTION and not timeline.times[event.id].is_end_logged:
                timeline.times[event.id].is_end_logged = event.end_seconds is not None
                faults.append((event, structs.replace(timeline.times[event.id])))
        self._revision = timeline.health.revision
        return faults

    def _take_stalls(self) -> list[StallBounds]:
        stalls, self._reports.unlogged_stalls = self._reports.unlogged_stalls, {}
        return list(stalls.values())

    def _compute_watermark(self, now: float) -> tuple[_Watermark, float]:
        """Also return the watermark of the slowest machine that is not unreachable."""
        events = self._timeline.get_open_events()
        # Whatever happens to these nodes is within a fault that the log has.
        unreachable = [self._get_event_scope(e) for e in events if e.action in OUTAGE_ACTIONS]
        covered_servers = {server for scope in unreachable for server in scope.servers or ()}
        covered_hosts = {host for scope in unreachable for host in scope.hosts}
        is_all_covered = any(scope.servers is None for scope in unreachable)
        server_seconds: dict[int, float] = {}
        host_seconds: dict[int, float] = {}

        def merge_times(limit: float, items: Iterable[tuple[float, _Scope]]) -> float:
            result = now
            for seconds, (servers, hosts) in items:
                if seconds >= limit or (servers is None and not is_all_covered):
                    result = min(result, seconds)
                    continue
                for server in set(servers or ()) - covered_servers:
                    server_seconds[server] = min(seconds, server_seconds.get(server, now))
                for host in set(hosts) - covered_hosts:
                    host_seconds[host] = min(seconds, host_seconds.get(host, now))
            return result

        reports = self._reports
        limit = now - reports.detection_seconds - _MAX_REPORT_AGE_SECONDS
        machines = ((reports.get_watermark(m), self._get_machine_scope(m)) for m in self._machines)
        seconds = min(merge_times(limit, machines), now - reports.detection_seconds)
        reported_seconds = min([seconds, *server_seconds.values(), *host_seconds.values()])
        faults = (
            (self._timeline.times[event.id].earliest_end, scope)
            for event in events
            if event.planned and (scope := self._get_event_scope(event)) != ((), ())
        )
        end_seconds = merge_times(now - _MAX_STATUS_AGE_SECONDS, faults)
        return _Watermark(seconds, end_seconds, server_seconds, host_seconds), reported_seconds

    def _get_event_scope(self, event: FaultEvent) -> _Scope:
        servers = event.node_indexes if event.role == "server" else ()
        hosts = event.node_indexes if event.role == "client" else ()
        return _Scope(None if event.role == "metadata" else servers, hosts)

    def _get_machine_scope(self, machine_index: int) -> _Scope:
        hosts = tuple(self._node_indexes.get(("client", machine_index), ()))
        if machine_index in self._metadata_machines:
            return _Scope(None, hosts)
        planned = self._node_indexes.get(("server", machine_index), [])
        joined = (server for item in planned for server in self._registry.list_joined_servers(item))
        return _Scope((*planned, *joined), hosts)

    async def _add_sample(self) -> Instant:
        self._samples.add_sample(sample := await self.sampler.take_sample())
        return sample.instant

    def _convert_bounds(self, earliest: float, latest: float) -> TimeBounds:
        first, second = (
            self._samples.convert_time(self._timeline.get_loop_time(seconds))
            for seconds in (min(earliest, latest), latest)
        )
        return TimeBounds(first.earliest, second.latest)

    def _convert_fault(self, event: FaultEvent, times: FaultTimes, now: float) -> FaultInterval:
        end, latest_begin = None, min(times.latest_begin, now)
        if event.end_seconds is not None:
            latest_end = min(times.latest_end, event.end_seconds)
            end = self._convert_bounds(times.earliest_end, latest_end)
            latest_begin = min(latest_begin, latest_end)
        return FaultInterval(
            f"{self._spec.continuation_index}/{event.id}",
            "unreachable" if event.action == "crash" and not event.confirmed else event.action,
            event.role,
            event.index,
            *self._get_event_scope(event),
            event.heal_window_seconds,
            self._convert_bounds(times.earliest_begin, latest_begin),
            end,
            event.planned,
            event.confirmed,
            event.skipped,
        )

    def _is_recent(self, stall: StallBounds) -> bool:
        """An agent lists its last stall for ever. One from before all samples is in the log."""
        return not self._samples.precedes_samples(self._timeline.get_loop_time(stall.end[1]))

    def _convert_stall(self, stall: StallBounds) -> FaultInterval:
        return FaultInterval(
            stall.id,
            STALL_ACTION,
            "machine",
            stall.machine_index,
            *self._get_machine_scope(stall.machine_index),
            0.0,
            self._convert_bounds(*stall.begin),
            self._convert_bounds(*stall.end),
            planned=False,
        )

    def _convert_watermark(self, watermark: _Watermark) -> FaultWatermark:
        def convert_time(seconds: float) -> int:
            return self._samples.convert_time(self._timeline.get_loop_time(seconds)).earliest.time

        return FaultWatermark(
            convert_time(watermark.seconds),
            convert_time(watermark.end_seconds),
            {server: convert_time(item) for server, item in watermark.server_seconds.items()},
            {host: convert_time(item) for host, item in watermark.host_seconds.items()},
        )
