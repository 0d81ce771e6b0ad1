"""The coordinator's durable fault timeline, and the run clock."""

import asyncio
import contextlib
import itertools
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, NoReturn

from msgspec import Struct, json, structs

from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import ABSENT, MetadataUnavailableError
from stamphunt.model.fault_event import STALL_ACTION, EventRole, FaultEvent, WallClockAnchor
from stamphunt.model.fault_settings import FaultSettings
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.model.settings import get_changed_keys
from stamphunt.runtime.context import NodeContext

_CLOCK_KEY = "timeline/clock"
_ANCHORS_KEY = "timeline/wall_clock"
_PAGE_EVENT_COUNT = 1000  # the events are loaded in pages, so that no request is large
_CLOCK_INTERVAL_SECONDS = 0.25
_WALL_CLOCK_TOLERANCE_SECONDS = 0.05
_MAX_ANCHOR_COUNT = 1000


class _StoredSettings(Struct):
    """The field that an event's entry has in addition to those of FaultEvent."""

    settings: FaultSettings | None = None


class Timeline:
    """Implements FaultView. A change is visible at once, and durable when its method returns."""

    def __init__(self, context: NodeContext) -> None:
        self._spec = context.spec
        self._metadata = context.metadata
        self._events: list[FaultEvent] = []
        # These five are by event ID.
        self._indexes: dict[str, int] = {}
        self._settings: dict[str, FaultSettings] = {}
        self._entry_keys: dict[str, str] = {}
        self._entry_versions: dict[str, int] = {}
        self._stall_lengths: dict[str, float] = {}
        self._unsaved_stall_ids: set[str] = set()
        self._get_loop_time = asyncio.get_running_loop().time
        self._clock_origin = self._get_loop_time()
        self._start_seconds = 0.0  # of this coordinator process
        self.health = ReplicaSetHealth.from_spec(context.spec)
        self.wall_clock_anchors: list[WallClockAnchor] = []
        self.on_refresh: Callable[[], Awaitable[None]] | None = None

    async def load(self) -> None:
        """Continue from the last saved time, so that the clock never counts an outage."""
        events = []
        for page in itertools.count():
            if not (page_events := await self._load_page(page)):
                break
            events += page_events
        for event in sorted(events, key=lambda event: event.begin_seconds):
            self._apply_event(event)
        if anchors := await retry_until_available(lambda: self._metadata.get(_ANCHORS_KEY)):
            self.wall_clock_anchors = json.decode(anchors.value, type=list[WallClockAnchor])
        clock = await retry_until_available(lambda: self._metadata.get(_CLOCK_KEY))
        times = [event.end_seconds or event.begin_seconds for event in events]
        self._start_seconds = max([float(clock.value) if clock else 0.0, *times])
        self._clock_origin = self._get_loop_time() - self._start_seconds

    async def run(self) -> NoReturn:
        while True:
            with contextlib.suppress(MetadataUnavailableError):
                await self._metadata.put(_CLOCK_KEY, repr(self.get_time()).encode())
                await self._update_anchors()
            stall_ids, self._unsaved_stall_ids = self._unsaved_stall_ids, set()
            await asyncio.gather(*map(self._save_event, sorted(stall_ids)))
            await asyncio.sleep(_CLOCK_INTERVAL_SECONDS)

    def get_time(self) -> float:
        return self._get_loop_time() - self._clock_origin

    def get_events(self) -> Sequence[FaultEvent]:
        return self._events

    def get_event(self, event_id: str) -> FaultEvent | None:
        return self.health.get_event(event_id)

    def get_open_events(self) -> list[FaultEvent]:
        return self.health.get_open_events()

    def get_settings(self, event_id: str) -> FaultSettings | None:
        """Return what was ordered for the event, or None if no order belongs to it."""
        return self._settings.get(event_id)

    async def refresh(self) -> None:
        if self.on_refresh is not None:
            await self.on_refresh()

    def begin_event(
        self,
        *,
        action: str,
        role: EventRole,
        index: int,
        heal_window_seconds: float | None = None,
        event_id: str | None = None,
        settings: FaultSettings | None = None,
        **fields: Any,
    ) -> Awaitable[FaultEvent]:
        """Add an event, with further `fields` of FaultEvent. It is durable once awaited.

        `event_id` defaults to a random one, and `heal_window_seconds` to the contract's.
        """
        if heal_window_seconds is None:
            heal_window_seconds = self._spec.contract.heal_window
        event = FaultEvent(
            id=event_id or f"{action}-{secrets.token_hex(6)}",
            action=action,
            role=role,
            index=index,
            node=self._spec.server_names[index] if role == "server" else f"{role}-{index}",
            begin_seconds=self.get_time(),
            heal_window_seconds=heal_window_seconds,
            **fields,
        )
        assert event.id not in self._indexes
        if settings is not None:
            self._settings[event.id] = settings
        self._apply_event(event)
        return self._save_event(event.id)

    async def update_event(self, event_id: str, **changes: Any) -> FaultEvent:
        self._apply_event(structs.replace(self._events[self._indexes[event_id]], **changes))
        return await self._save_event(event_id)

    async def end_event(self, event_id: str) -> FaultEvent:
        """Keep the end of an event that has already ended."""
        end_seconds = self._events[self._indexes[event_id]].end_seconds
        return await self.update_event(event_id, end_seconds=end_seconds or self.get_time())

    def record_stall(
        self, machine_index: int, stall_id: str, age_seconds: float, seconds: float, resource: str
    ) -> None:
        """Add a stall that began `age_seconds` ago, or lengthen it to `seconds`.

        It is saved in the background, because the metadata store may be on the stalled disk.
        """
        event_id = f"{STALL_ACTION}-{stall_id}-{self._start_seconds:.3f}"
        begin_seconds = self.get_time() - age_seconds
        end_seconds = begin_seconds + seconds
        # The run clock stood still while the coordinator was down, so that part does not count.
        event = self.get_event(event_id) or FaultEvent(
            id=event_id,
            action=STALL_ACTION,
            role="machine",
            index=machine_index,
            node=self._spec.machine_names[machine_index],
            begin_seconds=max(begin_seconds, self._start_seconds),
            heal_window_seconds=0.0,
            planned=False,
            confirmed=True,
            detail=resource,
        )
        if event.end_seconds is not None:
            end_seconds = event.end_seconds + seconds - self._stall_lengths[event_id]
        if end_seconds > (event.end_seconds or event.begin_seconds) + 1e-6:
            self._stall_lengths[event_id] = seconds
            self._apply_event(structs.replace(event, end_seconds=end_seconds))
            self._unsaved_stall_ids.add(event_id)

    async def _load_page(self, page: int) -> list[FaultEvent]:
        prefix = _get_page_prefix(page)
        entries = await retry_until_available(lambda: self._metadata.get_prefix(prefix))
        events = []
        for key, entry in entries.items():
            events.append(event := json.decode(entry.value, type=FaultEvent))
            self._entry_keys[event.id], self._entry_versions[event.id] = key, entry.version
            if settings := json.decode(entry.value, type=_StoredSettings).settings:
                self._settings[event.id] = settings
        return events

    def _apply_event(self, event: FaultEvent) -> None:
        index = self._indexes.setdefault(event.id, len(self._events))
        self._events[index : index + 1] = [event]
        self.health.apply_event(event)

    async def _update_anchors(self) -> None:
        anchor, anchors = WallClockAnchor(self.get_time(), time.time()), self.wall_clock_anchors
        if anchors:
            elapsed = anchor.run_seconds - anchors[-1].run_seconds
            error = abs(anchor.unix_seconds - anchors[-1].unix_seconds - elapsed)
            if error < _WALL_CLOCK_TOLERANCE_SECONDS or len(anchors) >= _MAX_ANCHOR_COUNT:
                return
        await self._metadata.put(_ANCHORS_KEY, json.encode([*anchors, anchor]))
        anchors.append(anchor)

    async def _save_event(self, event_id: str) -> FaultEvent:
        """Use compare-and-swap, because a delayed `put` could overwrite a newer state."""
        index = self._indexes[event_id]
        prefix = _get_page_prefix(index // _PAGE_EVENT_COUNT)
        key = self._entry_keys.setdefault(event_id, prefix + event_id)

        async def swap_entry() -> bool:
            fields = structs.asdict(self._events[index])
            if settings := self._settings.get(event_id):
                fields["settings"] = get_changed_keys(settings)
            version = await self._metadata.compare_and_swap(
                key, self._entry_versions.get(event_id, ABSENT), json.encode(fields)
            )
            if version is not None:
                self._entry_versions[event_id] = version
                return True
            entry = await self._metadata.get(key)
            self._entry_versions[event_id] = entry.version if entry else ABSENT
            return False

        while not await retry_until_available(swap_entry):
            pass
        return self._events[index]


def _get_page_prefix(page: int) -> str:
    return f"timeline/events{page or ''}/"
