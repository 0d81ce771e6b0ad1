"""The coordinator's durable fault timeline, and the run clock.

Recent events are in memory and in the metadata store. Old ones move to a file, and into totals.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import secrets
import time
import zlib
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, NoReturn

from msgspec import Struct, field, json, structs

from stamphunt.faults.archive import FaultRecord, read_records, select_expired_events, write_records
from stamphunt.faults.totals import FaultTotals, has_effect
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import ABSENT, MetadataUnavailableError
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.fault_event import STALL_ACTION, EventRole, FaultEvent, WallClockAnchor
from stamphunt.model.fault_settings import FaultSettings
from stamphunt.model.health import Indexes, ReplicaSetHealth
from stamphunt.model.output_files import FAULTS_FILE
from stamphunt.model.stalls import StallCounter
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results

logger = logging.getLogger(__name__)

RETAINED_EVENT_COUNT = 4000  # the latest ones are never archived

_ARCHIVE_KEY = "timeline/archive"
_CLOCK_KEY = "timeline/clock"
_ANCHORS_KEY = "timeline/wall_clock"
_STALLS_PREFIX = "timeline/stalls/"
_MAX_STALL_SAVE_DELAY_SECONDS = 3.0  # a heartbeat, its fetch, and one round of `run`
_PAGE_COUNT = 32  # the events are loaded in pages, so that no request is large
_ARCHIVE_BATCH_COUNT = 4000  # new events between two moves to the archive
_RETENTION_SECONDS = 600.0  # after three heal windows; late reports may still change an event
_CLOCK_INTERVAL_SECONDS = 0.25
_WALL_CLOCK_TOLERANCE_SECONDS = 0.05
_MAX_ANCHOR_COUNT = 1000


class _ArchiveState(Struct):
    totals: FaultTotals = field(default_factory=FaultTotals)
    byte_count: int = 0  # of the lines in FAULTS_FILE that `totals` covers
    obsolete_keys: list[str] = []  # of archived events; they may still be in the metadata store


class FaultTimes(Struct):
    """What this process knows about the true times of an event, in run seconds.

    Unlike the event's own times, these may precede the start of this process.
    """

    earliest_begin: float = -math.inf
    latest_begin: float = math.inf
    earliest_end: float = -math.inf  # advances while the fault is known to last
    latest_end: float = math.inf
    is_end_logged: bool = False


class Timeline:
    """Implements FaultView. A change is visible at once, and durable once it is awaited."""

    def __init__(self, context: NodeContext) -> None:
        self._spec = context.spec
        self._metadata = context.metadata
        self._archive_path = context.machine_directory / FAULTS_FILE
        self._stored_archive = StoredValue(context.metadata, _ARCHIVE_KEY, _ArchiveState)
        self._archive = _ArchiveState()
        self._is_archive_due = asyncio.Event()
        self.changed = asyncio.Event()  # set by each change of a fault, for the log's writer
        # These five are by event ID.
        self.times: dict[str, FaultTimes] = {}
        self._events: dict[str, FaultEvent] = {}
        self._settings: dict[str, FaultSettings] = {}
        self._entry_keys: dict[str, str] = {}
        self._entry_versions: dict[str, int] = {}
        self._stall_begins: dict[int, dict[str, float]] = {}  # of each machine's last report
        self._loaded_stall_ends: dict[int, float] = {}  # by machine
        self._unsaved_machines: set[int] = set()  # whose stall counter has changed
        self._get_loop_time = asyncio.get_running_loop().time
        self._clock_origin = self._get_loop_time()
        self._start_seconds = 0.0  # of this coordinator process
        self._saved_seconds = 0.0  # the next coordinator's clock starts there or later
        self.health = ReplicaSetHealth.from_spec(context.spec)
        self.read_record_count = 0  # from the archive, which can take minutes
        self.effective_count = 0  # of all events, those with `has_effect`
        self.wall_clock_anchors: list[WallClockAnchor] = []
        self.on_refresh: Callable[[Indexes], Awaitable[None]] | None = None
        # Copies the archive's file to the other machines of a cluster.
        self.share_archive: Callable[[], Awaitable[None]] | None = None

    async def load(self) -> None:
        """Continue from the last saved time, so that the clock never counts an outage."""
        self._set_archive(await self._stored_archive.load_value())
        self.effective_count = self.archived_totals.counts.get("effective", 0)
        pages = await asyncio.gather(*map(self._load_page, range(_PAGE_COUNT + 1)))
        while pages[-1]:  # a stored run may have filled its pages in order
            pages.append(await self._load_page(len(pages)))
        events = list(itertools.chain(*pages))
        for event in sorted(events, key=lambda event: event.begin_seconds):
            latest_begin = event.applied_seconds if event.planned else event.begin_seconds
            self.times[event.id] = FaultTimes(latest_begin=latest_begin or math.inf)
            self._apply_event(event)
        counters = await retry_until_available(lambda: self._metadata.get_prefix(_STALLS_PREFIX))
        self.health.load_stalls(
            {
                int(key.removeprefix(_STALLS_PREFIX)): json.decode(entry.value, type=StallCounter)
                for key, entry in counters.items()
            }
        )
        if anchors := await retry_until_available(lambda: self._metadata.get(_ANCHORS_KEY)):
            self.wall_clock_anchors = json.decode(anchors.value, type=list[WallClockAnchor])
        clock = await retry_until_available(lambda: self._metadata.get(_CLOCK_KEY))
        times = [event.end_seconds or event.begin_seconds for event in events]
        self._loaded_stall_ends = {
            index: counter.spans[-1].end for index, counter in self.health.stalls.items()
        }
        times += self._loaded_stall_ends.values()
        self._start_seconds = max([float(clock.value) if clock else 0.0, *times])
        self._clock_origin = self._get_loop_time() - self._start_seconds
        self._saved_seconds = self._start_seconds

    async def run(self) -> NoReturn:
        while True:
            with contextlib.suppress(MetadataUnavailableError):
                seconds = self.get_time()
                await self._metadata.put(_CLOCK_KEY, repr(seconds).encode())
                self._saved_seconds = seconds
                await self._update_anchors()
            machines, self._unsaved_machines = self._unsaved_machines, set()
            await asyncio.gather(*map(self._save_stalls, sorted(machines)))
            await asyncio.sleep(_CLOCK_INTERVAL_SECONDS)

    def get_time(self) -> float:
        return self._get_loop_time() - self._clock_origin

    def get_loop_time(self, seconds: float) -> float:
        """Convert run seconds of this process to the clock of the event loop."""
        return seconds + self._clock_origin

    def get_saved_time(self) -> float:
        return self._saved_seconds

    def get_events(self) -> Sequence[FaultEvent]:
        return list(self._events.values())

    def get_latest_events(self, count: int) -> list[FaultEvent]:
        """Return at most `count` events, the oldest first. Open ones have priority."""
        latest = list(itertools.islice(reversed(self._events.values()), count))
        by_id = {event.id: event for event in [*reversed(latest), *self.get_open_events()]}
        selected = sorted(by_id.values(), key=lambda event: event.end_seconds is None)[-count:]
        return sorted(selected, key=lambda event: event.begin_seconds)

    @property
    def archived_totals(self) -> FaultTotals:
        return self._archive.totals

    @property
    def event_count(self) -> int:
        return self.archived_totals.event_count + len(self._events)

    def iterate_archived_events(self) -> Iterator[FaultEvent]:
        return (record.event for record in self._iterate_archive())

    def iterate_records(self) -> Iterator[FaultRecord]:
        """Return all events so far. Another thread may consume them, which may raise OSError."""
        return itertools.chain(self._iterate_archive(), self._list_records(self.get_events()))

    async def archive_events(self) -> NoReturn:
        """Keep the timeline bounded until cancelled. Call it only before `complete_archive`."""
        retention_seconds = _RETENTION_SECONDS + 2 * self._spec.contract.heal_window
        while True:
            await self._is_archive_due.wait()
            self._is_archive_due.clear()
            if len(events := self.get_events()) > RETAINED_EVENT_COUNT:
                first_retained = events[-RETAINED_EVENT_COUNT]
                deadline = min(self.get_time() - retention_seconds, first_retained.begin_seconds)
                try:
                    await self._move_events(select_expired_events(events, self.health, deadline))
                except OSError as error:
                    logger.warning("cannot archive events in %s: %s", self._archive_path, error)

    async def complete_archive(self) -> None:
        """Append the other events to the file. They stay in the timeline. Raises OSError."""
        records = self._list_records(self.get_events())
        await write_records(self._archive_path, self._archive.byte_count, records)

    def get_event(self, event_id: str) -> FaultEvent | None:
        return self.health.get_event(event_id)

    def get_open_events(self) -> list[FaultEvent]:
        return self.health.get_open_events()

    def get_settings(self, event_id: str) -> FaultSettings | None:
        """Return what was ordered for the event, or None if no order belongs to it."""
        return self._settings.get(event_id)

    async def refresh(self, servers: Indexes = None) -> None:
        if self.on_refresh is not None:
            await self.on_refresh(servers)

    def begin_event(self, **arguments: Any) -> Awaitable[FaultEvent]:
        """Call `add_event`. The event is durable once the result is awaited."""
        return self.save_event(self.add_event(**arguments).id)

    def add_event(
        self,
        *,
        action: str,
        role: EventRole,
        index: int,
        server_name: str = "",
        heal_window_seconds: float | None = None,
        event_id: str | None = None,
        settings: FaultSettings | None = None,
        age_seconds: float = 0.0,
        earliest_seconds: float = math.inf,
        **fields: Any,
    ) -> FaultEvent:
        """Add an event, with further `fields` of FaultEvent. `save_event` makes it durable.

        `event_id` defaults to a random one, and `heal_window_seconds` to the contract's.
        The event begins `age_seconds` ago, but not before the run clock resumed. The fault
        may have begun as early as `earliest_seconds`.
        `server_name` is required for a server that has joined during the run.
        """
        if heal_window_seconds is None:
            heal_window_seconds = self._spec.contract.heal_window
        node = f"{role}-{index}"
        if role == "server":
            node = server_name or self._spec.server_names[index]
        event = FaultEvent(
            id=event_id or f"{action}-{secrets.token_hex(6)}",
            action=action,
            role=role,
            index=index,
            node=node,
            begin_seconds=max(self.get_time() - age_seconds, self._start_seconds),
            heal_window_seconds=heal_window_seconds,
            **fields,
        )
        assert event.id not in self._events
        earliest_seconds = min(earliest_seconds, event.begin_seconds)
        latest_seconds = math.inf if event.planned else self.get_time()
        self.times[event.id] = FaultTimes(earliest_seconds, latest_seconds, earliest_seconds)
        if settings is not None:
            self._settings[event.id] = settings
        self._apply_event(event)
        return event

    def change_event(self, event_id: str, **changes: Any) -> None:
        """`save_event` makes the change durable."""
        self._apply_event(structs.replace(self._events[event_id], **changes))

    async def update_event(self, event_id: str, **changes: Any) -> FaultEvent:
        self.change_event(event_id, **changes)
        return await self.save_event(event_id)

    def close_event(self, event_id: str) -> None:
        """Give an open event its latest possible times. `save_event` makes them durable."""
        event, times = self._events[event_id], self.times[event_id]
        if event.end_seconds is not None:
            return
        first_seconds = max(event.begin_seconds, self._start_seconds)
        end_seconds = max(min(times.latest_end, self.get_time()), first_seconds)
        changes = {"end_seconds": end_seconds}
        if event.applied_seconds is not None and event.applied_seconds > first_seconds:
            seconds = min(event.applied_seconds, times.latest_begin, end_seconds)
            changes["applied_seconds"] = max(seconds, first_seconds)
        if event.triggered_seconds is not None:
            changes["triggered_seconds"] = min(event.triggered_seconds, end_seconds)
        self.change_event(event_id, **changes)

    async def end_event(self, event_id: str) -> FaultEvent:
        self.close_event(event_id)
        return await self.save_event(event_id)

    def record_stalls(self, machine_index: int, stalls: Mapping[str, tuple[float, float]]) -> None:
        """Count a machine's recent stalls, each as (age of its begin, length) in seconds by ID.

        They are saved in the background, because the metadata store may be on the stalled disk.
        """
        previous, now = self._stall_begins.get(machine_index, {}), self.get_time()
        begins = {key: previous.get(key, now - age) for key, (age, _) in stalls.items()}
        self._stall_begins[machine_index] = begins
        # The run clock stood still while the coordinator was down, so that part need not count.
        # But the previous coordinator may have saved its clock before the stalls up to that time.
        first_seconds = max(
            self._start_seconds - _MAX_STALL_SAVE_DELAY_SECONDS,
            self._loaded_stall_ends.get(machine_index, 0.0),
        )
        for stall_id, begin_seconds in begins.items():
            counter = self.health.stalls.get(machine_index)
            counted_seconds = max(first_seconds, counter.spans[-1].end if counter else 0.0)
            if (end_seconds := begin_seconds + stalls[stall_id][1]) > counted_seconds:
                event = FaultEvent(
                    id=f"{STALL_ACTION}-{stall_id}",
                    action=STALL_ACTION,
                    role="machine",
                    index=machine_index,
                    node=self._spec.machine_names[machine_index],
                    begin_seconds=max(begin_seconds, first_seconds),
                    end_seconds=end_seconds,
                    heal_window_seconds=0.0,
                    planned=False,
                )
                self.health.apply_event(event)
                self._unsaved_machines.add(machine_index)

    async def _save_stalls(self, machine_index: int) -> None:
        key, counter = f"{_STALLS_PREFIX}{machine_index}", self.health.stalls[machine_index]
        await retry_until_available(lambda: self._metadata.put(key, json.encode(counter)))

    async def _load_page(self, page: int) -> list[FaultEvent]:
        prefix = _get_page_prefix(page)
        entries = await retry_until_available(lambda: self._metadata.get_prefix(prefix))
        events, obsolete_keys = [], set(self._archive.obsolete_keys)
        for key in (key for key in entries if key not in obsolete_keys):
            event, settings = FaultRecord.decode(entries[key].value)
            events.append(event)
            self._entry_keys[event.id], self._entry_versions[event.id] = key, entries[key].version
            if settings:
                self._settings[event.id] = settings
        return events

    def _apply_event(self, event: FaultEvent) -> None:
        previous, self._events[event.id] = self._events.get(event.id), event
        self.effective_count += has_effect(event) - bool(previous and has_effect(previous))
        self.health.apply_event(event)
        self.changed.set()
        if previous is None and self.event_count % _ARCHIVE_BATCH_COUNT == 0:
            self._is_archive_due.set()

    def _list_records(self, events: Iterable[FaultEvent]) -> list[FaultRecord]:
        return [FaultRecord(event, self._settings.get(event.id)) for event in events]

    def _iterate_archive(self) -> Iterator[FaultRecord]:
        if not (missing_count := self.archived_totals.event_count):
            return
        for record in read_records(self._archive_path, self._archive.byte_count):
            missing_count -= 1
            self.read_record_count += 1
            yield record
        if missing_count:
            raise OSError(f"{self._archive_path} has lost {missing_count:,} events")

    def _set_archive(self, archive: _ArchiveState) -> None:
        self._archive = archive
        self.health.archived_deadline = archive.totals.heal_deadline_seconds

    async def _move_events(self, events: list[FaultEvent]) -> None:
        """Saving the totals commits the move. It may be cancelled, or crash, at any point."""
        archive, records = self._archive, self._list_records(events)
        byte_count = await write_records(self._archive_path, archive.byte_count, records)
        if self.share_archive:
            await self.share_archive()
        keys = archive.obsolete_keys + [self._entry_keys.pop(event.id, "") for event in events]
        for event in events:
            for table in self._events, self.times, self._settings, self._entry_versions:
                table.pop(event.id, None)
        self.health.remove_events(events)
        totals = archive.totals.add_events(events, self.get_events())
        self._set_archive(_ArchiveState(totals, byte_count, list(filter(None, keys))))
        await self._stored_archive.save_value(self._archive)
        deletions = (partial(self._metadata.delete, key) for key in self._archive.obsolete_keys)
        await gather_results(map(retry_until_available, deletions))
        self._archive.obsolete_keys = []

    async def _update_anchors(self) -> None:
        anchor, anchors = WallClockAnchor(self.get_time(), time.time()), self.wall_clock_anchors
        if anchors:
            elapsed = anchor.run_seconds - anchors[-1].run_seconds
            error = abs(anchor.unix_seconds - anchors[-1].unix_seconds - elapsed)
            if error < _WALL_CLOCK_TOLERANCE_SECONDS or len(anchors) >= _MAX_ANCHOR_COUNT:
                return
        await self._metadata.put(_ANCHORS_KEY, json.encode([*anchors, anchor]))
        anchors.append(anchor)

    async def save_event(self, event_id: str) -> FaultEvent:
        """Use compare-and-swap, because a delayed `put` could overwrite a newer state."""
        prefix = _get_page_prefix(zlib.crc32(event_id.encode()) % _PAGE_COUNT)
        key, event = (
            self._entry_keys.setdefault(event_id, prefix + event_id),
            self._events[event_id],
        )

        async def swap_entry() -> bool:
            if event_id not in self._events:  # archived during an outage of the store
                return True
            record = FaultRecord(self._events[event_id], self._settings.get(event_id))
            version = await self._metadata.compare_and_swap(
                key, self._entry_versions.get(event_id, ABSENT), record.encode()
            )
            if version is not None:
                self._entry_versions[event_id] = version
                return True
            entry = await self._metadata.get(key)
            self._entry_versions[event_id] = entry.version if entry else ABSENT
            return False

        while not await retry_until_available(swap_entry):
            pass
        return self._events.get(event_id, event)


def _get_page_prefix(page: int) -> str:
    return f"timeline/events{page or ''}/"
