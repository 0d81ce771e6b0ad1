"""A relay's choice of aimed reads for its clients. No I/O: time is an argument.

Hints only choose what is read, so every queue is bounded and drops its oldest entries.
"""

from collections import deque
from collections.abc import Iterable, Iterator

import numpy as np

from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.placement import Placement
from stamphunt.model.records import RecordKind
from stamphunt.workload.messages import Hint
from stamphunt.workload.planner.mix import RequestMix
from stamphunt.workload.relay_kernels import collect_writes

_QUEUE_LENGTH = 2048
_OFFER_INTERVAL_SECONDS = 0.005
_DELAYS_AFTER_FENCE_SECONDS = (0.25, 2.0)
_RECENT_WRITE_TURN = 4  # every fourth hint is a recent write, even while suspects wait


class HintQueue:
    def __init__(self, mix: RequestMix) -> None:
        self._hints_per_write = mix.hint_probability / (mix.write_probability or 1.0)
        self._ring = np.zeros((_QUEUE_LENGTH, 2), np.int64)
        self._write_count = 0
        self._processed_count = 0
        self._offer_credit = 0.0
        self._next_offer_at = 0.0
        self._taken_count = 0
        self._recent_writes: deque[Hint] = deque(maxlen=_QUEUE_LENGTH)  # of the previous host
        self._suspects: deque[Hint] = deque(maxlen=_QUEUE_LENGTH)
        self._delayed: dict[float, deque[tuple[float, Hint]]] = {
            delay: deque(maxlen=_QUEUE_LENGTH) for delay in _DELAYS_AFTER_FENCE_SECONDS
        }
        self._placement: Placement | None = None
        self._is_faulty = np.zeros(0, np.bool_)  # by replica set
        self._fault_writes: dict[int, deque[Hint]] = {}  # by faulty replica set

    def set_faulty_sets(self, placement: Placement, set_indexes: Iterable[int]) -> None:
        """What was written to a set during its fault becomes due when the set is absent here."""
        self._placement = placement
        self._is_faulty = np.zeros(len(placement.replica_sets), np.bool_)
        self._is_faulty[list(set_indexes)] = True
        for set_index in list(self._fault_writes):
            if not self._is_faulty[set_index]:
                self._suspects.extend(self._fault_writes.pop(set_index))

    def observe_records(self, records: RecordArray, now: float) -> list[Hint]:
        """Return the writes that the next host should read, if an offer is due."""
        if not self._hints_per_write:
            return []
        self._write_count, has_suspects = collect_writes(records, self._ring, self._write_count)
        if has_suspects:
            self._add_suspects(records, now)
        new_count = self._write_count - self._processed_count
        if not new_count or now < self._next_offer_at:
            return []
        self._next_offer_at = now + _OFFER_INTERVAL_SECONDS
        self._processed_count = self._write_count
        if self._is_faulty.any():
            self._add_fault_writes(self._get_latest_writes(new_count))
        self._offer_credit += new_count * self._hints_per_write
        offer_count = min(int(self._offer_credit), new_count)
        self._offer_credit %= 1
        return list(_list_hints(self._get_latest_writes(offer_count))) if offer_count else []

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

    def _get_latest_writes(self, count: int) -> Int64Array:
        indexes = np.arange(self._write_count - min(count, _QUEUE_LENGTH), self._write_count)
        return self._ring.take(indexes % _QUEUE_LENGTH, axis=0)

    def _add_suspects(self, records: RecordArray, now: float) -> None:
        failed = _select_ranges(records, RecordKind.WRITE_REFUSED, RecordKind.WRITE_UNKNOWN)
        self._suspects.extend(_list_hints(failed))
        self._add_fault_writes(failed)
        for hint in _list_hints(_select_ranges(records, RecordKind.WRITE_FENCED)):
            for delay, queue in self._delayed.items():
                queue.append((now + delay, hint))

    def _add_fault_writes(self, ranges: Int64Array) -> None:
        if self._placement is None:
            return
        set_indexes = self._placement.get_set_indexes(ranges[:, 0])
        is_faulty = self._is_faulty[set_indexes]
        hints = _list_hints(ranges[is_faulty])
        for set_index, hint in zip(set_indexes[is_faulty].tolist(), hints, strict=True):
            if set_index not in self._fault_writes:
                length = max(_QUEUE_LENGTH // int(self._is_faulty.sum()), 16)
                self._fault_writes[set_index] = deque(maxlen=length)
            self._fault_writes[set_index].append(hint)


def _select_ranges(records: RecordArray, *kinds: RecordKind) -> Int64Array:
    is_selected = np.logical_or.reduce([records["kind"] == kind.value for kind in kinds])
    return np.column_stack((records["address"][is_selected], records["count"][is_selected]))


def _list_hints(ranges: Int64Array) -> Iterator[Hint]:
    return zip(ranges[:, 0].tolist(), ranges[:, 1].tolist(), strict=True)
