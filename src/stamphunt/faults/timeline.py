"""The coordinator's durable fault timeline, and the run clock."""

import asyncio
import contextlib
import secrets
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, NoReturn

from msgspec import json, structs

from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import ABSENT, MetadataUnavailableError
from stamphunt.model.fault_event import EventRole, FaultEvent
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.runtime.context import NodeContext

_CLOCK_KEY = "timeline/clock"
_EVENT_PREFIX = "timeline/events/"
_CLOCK_INTERVAL_SECONDS = 0.25


class Timeline:
    """Implements FaultView. A change is visible at once, and durable when its method returns."""

    def __init__(self, context: NodeContext) -> None:
        self._spec = context.spec
        self._metadata = context.metadata
        self._events: list[FaultEvent] = []
        self._indexes: dict[str, int] = {}
        self._get_loop_time = asyncio.get_running_loop().time
        self._clock_origin = self._get_loop_time()
        self.health = ReplicaSetHealth.from_spec(context.spec)
        self.on_refresh: Callable[[], Awaitable[None]] | None = None

    async def load(self) -> None:
        """Continue from the last saved time, so that the clock never counts an outage."""
        entries = await retry_until_available(lambda: self._metadata.get_prefix(_EVENT_PREFIX))
        clock = await retry_until_available(lambda: self._metadata.get(_CLOCK_KEY))
        events = (json.decode(entry.value, type=FaultEvent) for entry in entries.values())
        for event in sorted(events, key=lambda event: event.begin_seconds):
            self._apply_event(event)
        times = [event.end_seconds or event.begin_seconds for event in self._events]
        self._clock_origin = self._get_loop_time() - max(
            [float(clock.value) if clock else 0.0, *times]
        )

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(_CLOCK_INTERVAL_SECONDS)
            with contextlib.suppress(MetadataUnavailableError):
                await self._metadata.put(_CLOCK_KEY, repr(self.get_time()).encode())

    def get_time(self) -> float:
        return self._get_loop_time() - self._clock_origin

    def get_events(self) -> Sequence[FaultEvent]:
        return self._events

    def get_event(self, event_id: str) -> FaultEvent | None:
        return self.health.get_event(event_id)

    def get_open_events(self) -> list[FaultEvent]:
        return self.health.get_open_events()

    async def refresh(self) -> None:
        if self.on_refresh is not None:
            await self.on_refresh()

    async def begin_event(
        self,
        *,
        action: str,
        role: EventRole,
        index: int,
        planned: bool = True,
        confirmed: bool = False,
        heal_window_seconds: float | None = None,
        event_id: str | None = None,
    ) -> FaultEvent:
        """`event_id` defaults to a random one, and `heal_window_seconds` to the contract's."""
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
            planned=planned,
            confirmed=confirmed,
        )
        assert event.id not in self._indexes
        self._apply_event(event)
        return await self._save_event(event.id)

    async def update_event(self, event_id: str, **changes: Any) -> FaultEvent:
        self._apply_event(structs.replace(self._events[self._indexes[event_id]], **changes))
        return await self._save_event(event_id)

    async def end_event(self, event_id: str) -> FaultEvent:
        """Keep the end of an event that has already ended."""
        end_seconds = self._events[self._indexes[event_id]].end_seconds
        return await self.update_event(event_id, end_seconds=end_seconds or self.get_time())

    def _apply_event(self, event: FaultEvent) -> None:
        index = self._indexes.setdefault(event.id, len(self._events))
        self._events[index : index + 1] = [event]
        self.health.apply_event(event)

    async def _save_event(self, event_id: str) -> FaultEvent:
        """Use compare-and-swap, because a delayed `put` could overwrite a newer state."""
        key, index = _EVENT_PREFIX + event_id, self._indexes[event_id]

        async def swap_entry() -> int | None:
            entry = await self._metadata.get(key)
            version = entry.version if entry else ABSENT
            return await self._metadata.compare_and_swap(
                key, version, json.encode(self._events[index])
            )

        while await retry_until_available(swap_entry) is None:
            pass
        return self._events[index]
