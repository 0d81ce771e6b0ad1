"""A relay's choice of ranges from its clients' outcomes: aimed reads, and writes that race a heal.

No I/O: time is an argument. Hints are optional, so each queue is bounded and drops its oldest.
"""

import random
from collections import deque
from dataclasses import dataclass

import numpy as np

from stamphunt.model.placement import Placement
from stamphunt.model.records import RecordKind
from stamphunt.workload import requests
from stamphunt.workload.messages import Hint, RecoveryStage, Steering
from stamphunt.workload.planner.mix import RequestMix
from stamphunt.workload.spool.layout import EventArray

_QUEUE_LENGTH = 2048
_DELAYS_AFTER_FENCE_SECONDS = (0.25, 2.0)
_RECENT_WRITE_TURN = 4  # every fourth hint is a recent write, even while suspects wait
# A heal can begin before the relay learns that the fault has ended, so rewrites start earlier.
_DEGRADED_REWRITE_PROBABILITY = 0.25
_HEALING_REWRITE_PROBABILITY = 0.6  # at first; it falls as the budget is used
_REWRITTEN_SHARE = 0.1  # of a fault's writes, during the heal; the rest prove a lost heal


@dataclass(slots=True)
class _FaultWrites:
    """This host's writes to one replica set during its faults. A heal must copy them."""

    stage: RecoveryStage
    ranges: deque[Hint]
    rewrite_budget: int = 0
    rewrite_count: int = 0


class HintQueue:
    def __init__(self, mix: RequestMix, generator: random.Random) -> None:
        aimed_probability = mix.probabilities[requests.AIMED_READ]
        self._hints_per_write = aimed_probability / (mix.write_probability or 1.0)
        self._generator = generator
        self._offer_credit = 0.0
        self._taken_count = 0
        self._recent_writes: deque[Hint] = deque(maxlen=_QUEUE_LENGTH)  # of the previous host
        self._suspects: deque[Hint] = deque(maxlen=_QUEUE_LENGTH)
        self._delayed: dict[float, deque[tuple[float, Hint]]] = {
            delay: deque(maxlen=_QUEUE_LENGTH) for delay in _DELAYS_AFTER_FENCE_SECONDS
        }
        self._placement: Placement | None = None
        self._fault_writes: dict[int, _FaultWrites] = {}  # by replica set

    @property
    def has_fault_writes(self) -> bool:
        return any(writes.ranges for writes in self._fault_writes.values())

    def set_steering(self, steering: Steering, placement: Placement) -> bool:
        """Return whether a heal of this host's writes has begun. They are then due for reads."""
        previous, has_new_heal = self._fault_writes, False
        if self._placement is not None and placement is not self._placement:
            old_sets, new_sets = self._placement.replica_sets, placement.replica_sets
            by_servers = {frozenset(old_sets[index]): item for index, item in previous.items()}
            keys = {index: frozenset(new_sets[index]) for index in steering.sets}
            previous = {index: by_servers[key] for index, key in keys.items() if key in by_servers}
        self._placement, self._fault_writes = placement, {}
        for set_index, item in steering.sets.items():
            writes = previous.get(set_index) or _FaultWrites(
                item.stage, deque(maxlen=_QUEUE_LENGTH)
            )
            if writes.stage < RecoveryStage.HEALING <= item.stage:
                self._suspects.extend(writes.ranges)
                writes.rewrite_budget = round(len(writes.ranges) * _REWRITTEN_SHARE)
                writes.rewrite_count = 0
                has_new_heal |= bool(writes.ranges)
            writes.stage = item.stage
            if item.stage != RecoveryStage.HEALED:
                self._fault_writes[set_index] = writes
        return has_new_heal

    def observe_events(self, events: EventArray, now: float) -> list[Hint]:
        """Return the writes that the next host should read."""
        kinds = events["kind"]
        kind_counts = np.bincount(kinds, minlength=RecordKind.READ_BEGIN).tolist()
        if kind_counts[RecordKind.WRITE_REFUSED] or kind_counts[RecordKind.WRITE_UNKNOWN]:
            has_failed = (kinds == RecordKind.WRITE_REFUSED) | (kinds == RecordKind.WRITE_UNKNOWN)
            self._suspects.extend(list_ranges(events[has_failed]))
        if kind_counts[RecordKind.WRITE_FENCED]:
            for hint in list_ranges(events[kinds == RecordKind.WRITE_FENCED]):
                for delay, queue in self._delayed.items():
                    queue.append((now + delay, hint))
        if any(writes.stage < RecoveryStage.HEALING for writes in self._fault_writes.values()):
            self._add_fault_writes(events[kinds <= RecordKind.WRITE_UNKNOWN][-_QUEUE_LENGTH:])
        self._offer_credit += kind_counts[RecordKind.WRITE_ACKNOWLEDGED] * self._hints_per_write
        offer_count, self._offer_credit = divmod(self._offer_credit, 1)
        if not offer_count:
            return []
        indexes = (kinds == RecordKind.WRITE_ACKNOWLEDGED.value).nonzero()[0]
        return list_ranges(events.take(indexes[-min(int(offer_count), _QUEUE_LENGTH) :]))

    def add_recent_writes(self, hints: list[Hint]) -> None:
        self._recent_writes.extend(hints)

    def add_suspect(self, hint: Hint) -> None:
        self._suspects.append(hint)

    def take_hints(self, max_count: int, now: float) -> list[Hint]:
        """The newest entries go first, because they are the least likely to be overwritten."""
        for queue in self._delayed.values():
            while queue and queue[0][0] <= now:
                self._suspects.append(queue.popleft()[1])
        hints: list[Hint] = []
        suspects, recent_writes = self._suspects, self._recent_writes
        while len(hints) < max_count and (suspects or recent_writes):
            self._taken_count += 1
            is_suspect = suspects and (self._taken_count % _RECENT_WRITE_TURN or not recent_writes)
            hints.append((suspects if is_suspect else recent_writes).pop())
        return hints

    def take_rewrites(self, planned: requests.RequestArray) -> dict[int, Hint]:
        """Return, by index in `planned`, the fault-time ranges that some writes go to instead."""
        assert self._placement is not None
        patterns = planned["pattern"]
        is_write = (patterns == requests.WRITE) | (patterns == requests.READ_THEN_WRITE)
        indexes = (is_write & (planned["rank"] != requests.NO_RANK)).nonzero()[0][:_QUEUE_LENGTH]
        set_indexes = self._placement.get_set_indexes(planned["address"][indexes])
        return {
            index: hint
            for index, set_index in zip(indexes.tolist(), set_indexes.tolist(), strict=True)
            if (writes := self._fault_writes.get(set_index))
            and (hint := self._take_rewrite(writes))
        }

    def _take_rewrite(self, writes: _FaultWrites) -> Hint | None:
        """The time of the heal is unknown, so the rate of rewrites falls without reaching 0."""
        probability = _DEGRADED_REWRITE_PROBABILITY * (writes.stage == RecoveryStage.DEGRADED)
        if writes.stage == RecoveryStage.HEALING and writes.rewrite_budget:
            unused_share = 1 - writes.rewrite_count / writes.rewrite_budget
            probability = _HEALING_REWRITE_PROBABILITY * unused_share**2
        if not writes.ranges or self._generator.random() >= probability:
            return None
        writes.rewrite_count += 1
        writes.ranges.rotate(self._generator.randrange(len(writes.ranges)))
        return writes.ranges.pop()

    def _add_fault_writes(self, events: EventArray) -> None:
        assert self._placement is not None
        set_indexes = self._placement.get_set_indexes(events["address"]).tolist()
        for set_index, hint in zip(set_indexes, list_ranges(events), strict=True):
            writes = self._fault_writes.get(set_index)
            if writes and writes.stage < RecoveryStage.HEALING:
                writes.ranges.append(hint)


def list_ranges(rows: EventArray | requests.RequestArray) -> list[Hint]:
    return list(zip(rows["address"].tolist(), rows["count"].tolist(), strict=True))
