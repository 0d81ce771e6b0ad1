"""Relates the times of the faults to the order of the history."""

import asyncio
import math
from bisect import bisect_left, bisect_right

from stamphunt.clock.client import ClockClient
from stamphunt.clock.machine import NO_CLOCK
from stamphunt.faults.timeline import Timeline
from stamphunt.findings.signatures import get_write_position
from stamphunt.judge.client import HistoryClient
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.fault_settings import FAULT_ACTIONS
from stamphunt.model.findings import Finding
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results

_INTERVAL_SECONDS = 0.5
_MAX_CLOCK_SAMPLE_COUNT = 7200
_ANCHORS_KEY = "findings/clock_anchors"
_ANCHOR_TOLERANCE_SECONDS = 0.25
_MAX_ANCHOR_COUNT = 1000


class ReplyTimes:
    """Bounds when a read ended. It may be judged long afterwards, as after a journal outage."""

    def __init__(self, context: NodeContext, timeline: Timeline) -> None:
        self._clock = ClockClient(context, NO_CLOCK)
        self._timeline = timeline
        # Each has a position, and run seconds by which the reference clock had passed it.
        self._samples: list[tuple[int, float]] = []
        # The durable samples, also of earlier coordinators, at which the two clocks had diverged.
        # The run clock stands still without a coordinator, and the reference clock can jump.
        self._anchors: list[tuple[int, float]] | None = None
        self._stored_anchors = StoredValue(context.metadata, _ANCHORS_KEY, list[tuple[int, float]])

    async def load_anchors(self) -> None:
        if self._anchors is None:
            anchors = await self._stored_anchors.load_value()
            if self._anchors is None:  # another caller may have been faster
                self._anchors = anchors

    async def sample_clocks(self) -> None:
        await gather_results([self._collect_samples(), self._save_anchors()])

    def add_times(self, finding: Finding) -> None:
        """Set `reply_seconds` and `write_seconds`, if the clock was sampled around them."""
        if sample := self._find_next_sample(finding.position):
            finding.reply_seconds = sample[1]
        if (position := get_write_position(finding)) is not None:
            finding.write_seconds = self._estimate_seconds(position)

    async def _collect_samples(self) -> None:
        while True:
            position = (await self._clock.exchange_timestamps()).reference_time
            self._samples.append((position, self._timeline.get_time()))
            if len(self._samples) > _MAX_CLOCK_SAMPLE_COUNT:
                del self._samples[1 : _MAX_CLOCK_SAMPLE_COUNT // 2 : 2]
            await asyncio.sleep(_INTERVAL_SECONDS)

    async def _save_anchors(self) -> None:
        await self.load_anchors()
        anchors = self._anchors
        assert anchors is not None
        while True:
            await asyncio.sleep(_INTERVAL_SECONDS)
            if not self._samples:
                continue
            position, seconds = self._samples[-1]
            error = abs(_extrapolate(anchors[-1], position) - seconds) if anchors else math.inf
            if error > _ANCHOR_TOLERANCE_SECONDS:
                anchors.append((position, seconds))
                if len(anchors) > _MAX_ANCHOR_COUNT:
                    del anchors[1 : _MAX_ANCHOR_COUNT // 2 : 2]
                await self._stored_anchors.save_value(anchors)

    def _estimate_seconds(self, position: int) -> float | None:
        sample, anchors = self._find_next_sample(position), self._anchors or []
        index = bisect_right(anchors, position, key=lambda item: item[0])
        if anchors and (not self._samples or position < self._samples[0][0]):
            later = [*anchors[index : index + 1], *self._samples[:1]]
            seconds = _extrapolate(anchors[max(index - 1, 0)], position)
            return min([seconds, *(item[1] for item in later)])
        return _extrapolate(sample, position) if sample else None

    def _find_next_sample(self, position: int) -> tuple[int, float] | None:
        index = bisect_left(self._samples, position, key=lambda item: item[0])
        return self._samples[index] if index < len(self._samples) else None


def _extrapolate(sample: tuple[int, float], position: int) -> float:
    return sample[1] + (position - sample[0]) / 1e9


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
