"""Gives late outcomes their true times in a stage that reads their part of the log again."""

import numpy as np

from stamphunt.judge.ordering.rows import concatenate_rows, select_rows
from stamphunt.judge.ordering.stage_state import EVENT_DTYPE
from stamphunt.model.arrays import RecordArray, expand_ranges
from stamphunt.model.content import SEQUENCE_BITS
from stamphunt.model.records import RECORD_DTYPE, RecordKind

_EVENT_FIELDS = list(EVENT_DTYPE.names or ())
_RECORD_FIELDS = list(RECORD_DTYPE.names or ())


def expand_blocks(rows: RecordArray) -> RecordArray:
    """Return a copy of each row for each block that it covers."""
    counts = rows["count"].astype(np.int64)
    blocks = rows.take(np.repeat(np.arange(len(rows)), counts))
    blocks["address"], blocks["count"] = expand_ranges(rows["address"], counts), 1
    return blocks


def _list_keys(blocks: RecordArray) -> list[tuple[int, int, int, int]]:
    """Only WRITE_UNKNOWN can occur twice for one operation and block."""
    log_positions = blocks["log_position"] * (blocks["kind"] == RecordKind.WRITE_UNKNOWN.value)
    columns = blocks["operation"], blocks["address"], blocks["kind"], log_positions
    return list(zip(*(column.tolist() for column in columns), strict=True))


class EventCorrections:
    """A correction replaces the event of its kind, or the abandonment of its read.

    The results do not depend on the times at which the stage releases its events.
    """

    def __init__(self, rows: RecordArray, payloads: dict[int, RecordArray]) -> None:
        """`rows` has CORRECTION_DTYPE, and `payloads` the records of an owner's log position."""
        rows = rows.take(rows["sort_key"].argsort(kind="stable"))
        replaced = expand_blocks(rows)
        replaced["kind"][replaced["kind"] == RecordKind.READ_RESULT] = RecordKind.READ_ABANDONED
        self._last_times = dict(zip(_list_keys(replaced), replaced["due_at"].tolist(), strict=True))
        self._operations = np.unique(rows["operation"])
        self.writers = np.unique(self._operations >> SEQUENCE_BITS)
        results = select_rows(rows, rows["kind"] == RecordKind.READ_RESULT.value)
        self._readers = np.unique(results["operation"] >> SEQUENCE_BITS)

        events = np.zeros(len(rows), EVENT_DTYPE)
        events[_EVENT_FIELDS] = rows[_EVENT_FIELDS]
        is_owner = np.isin(events["log_position"], list(payloads)) & (events["content"] < 0)
        *leading_parts, last_part = np.split(events, np.flatnonzero(is_owner) + 1)
        parts = []
        for part in leading_parts:
            payload = np.zeros(len(records := payloads[part["log_position"][-1]]), EVENT_DTYPE)
            payload[_RECORD_FIELDS], payload["sort_key"] = records, part["sort_key"][-1]
            parts += [part, payload]
        self._events = concatenate_rows([*parts, last_part])
        self._times = self._events["sort_key"] >> 1

    def apply_to_events(self, events: RecordArray, start: int, end: int) -> RecordArray:
        """Return `events` with the corrections of the times from `start` to before `end`."""
        times = events["sort_key"] >> 1
        is_due = (start <= times) & (times < end)
        # The judge would abandon a late read. The stage has ended the writer's other operations.
        closings = np.flatnonzero(is_due & (events["kind"] == RecordKind.WRITER_CLOSED.value))
        events["content"][closings[np.isin(events["content"][closings], self._readers)]] = 0

        indexes = np.flatnonzero(is_due & np.isin(events["operation"], self._operations))
        blocks = expand_blocks(events.take(indexes))
        owners = np.repeat(indexes, events["count"][indexes])
        last_times = np.array([self._last_times.get(key, -1) for key in _list_keys(blocks)])
        is_replaced = times[owners] <= last_times
        is_split = np.zeros(len(events), np.bool_)
        is_split[owners[is_replaced]] = True
        is_kept = is_split[owners] & ~is_replaced
        added = self._events[slice(*self._times.searchsorted([start, end]))]
        return concatenate_rows(
            [select_rows(events, ~is_split), select_rows(blocks, is_kept), added]
        )
