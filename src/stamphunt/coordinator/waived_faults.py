"""Relates the times of the faults to the order of the history."""

import asyncio
from bisect import bisect_left

from stamphunt.clock.client import ClockClient
from stamphunt.clock.machine import NO_CLOCK
from stamphunt.faults.timeline import Timeline
from stamphunt.findings.signatures import get_write_position
from stamphunt.judge.client import HistoryClient
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.fault_settings import FAULT_ACTIONS
from stamphunt.model.findings import Finding
from stamphunt.runtime.context import NodeContext

_INTERVAL_SECONDS = 0.5
_MAX_CLOCK_SAMPLE_COUNT = 7200


class ReplyTimes:
    """Bounds when a read ended. It may be judged long afterwards, as after a journal outage."""

    def __init__(self, context: NodeContext, timeline: Timeline) -> None:
        self._clock = ClockClient(context, NO_CLOCK)
        self._timeline = timeline
        # Each has a position, and run seconds by which the reference clock had passed it.
        self._samples: list[tuple[int, float]] = []

    async def sample_clocks(self) -> None:
        while True:
            position = (await self._clock.exchange_timestamps()).reference_time
            self._samples.append((position, self._timeline.get_time()))
            if len(self._samples) > _MAX_CLOCK_SAMPLE_COUNT:
                del self._samples[1 : _MAX_CLOCK_SAMPLE_COUNT // 2 : 2]
            await asyncio.sleep(_INTERVAL_SECONDS)

    def add_times(self, finding: Finding) -> None:
        """Set `reply_seconds` and `write_seconds`, if the clock was sampled after them."""
        if sample := self._find_next_sample(finding.position):
            finding.reply_seconds = sample[1]
        position = get_write_position(finding)
        if position is not None and (sample := self._find_next_sample(position)):
            finding.write_seconds = sample[1] - (sample[0] - position) / 1e9

    def _find_next_sample(self, position: int) -> tuple[int, float] | None:
        index = bisect_left(self._samples, position, key=lambda item: item[0])
        return self._samples[index] if index < len(self._samples) else None


async def record_healed_positions(timeline: Timeline, history: HistoryClient) -> None:
    """Give each fault that a waiver can name a generation from just after its heal window."""
    health, revision = timeline.health, 0
    healing: dict[str, FaultEvent] = {}
    while True:
        for event in health.list_changes(revision):
            if event.action in FAULT_ACTIONS and event.healed_position is None:
                healing[event.id] = event
        revision, now = health.revision, timeline.get_time()
        if due_ids := [key for key, item in healing.items() if item.heal_deadline_seconds < now]:
            position = max(await history.take_generation())
            for event_id in due_ids:
                if timeline.get_event(healing.pop(event_id).id):
                    await timeline.update_event(event_id, healed_position=position)
        await asyncio.sleep(_INTERVAL_SECONDS)
