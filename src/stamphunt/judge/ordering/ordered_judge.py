"""One shard's judge behind its ordering stage. `judge.shard_judge` adds the late outcomes."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable, Iterator
from typing import NamedTuple

import numpy as np

from stamphunt.judge.judge import Judge
from stamphunt.judge.ordering.sorting import OrderedRecords
from stamphunt.judge.ordering.stage import OrderingStage
from stamphunt.judge.protocol import OrderingStatus
from stamphunt.judge.results import Event, JudgeCounts, Note, ReadBackReplies
from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.messages import Message, MessageType, count_message_records, decode_message
from stamphunt.model.records import RecordKind

# A violation costs as much as hundreds of legal blocks, so the size of a slice follows the time
# that the last one took.
_MIN_SLICE_BLOCKS = 256
_MAX_SLICE_BLOCKS_PER_SECOND = 8_192_000

# So that the staleness of the last such read is known, and not only that of the first.
_STALE_REPEAT_NANOSECONDS = 5_000_000

# More records, events and operations are ordered on a thread, so that pings get their replies.
_MAX_INLINE_ROW_COUNT = 1 << 15

# Gets each message in log order, between the operations before and after its position. It may
# query the judge, and its state belongs into the same checkpoints. It returns the shard's events.
MessageConsumer = Callable[[Message], list[Event]]


class _StageSnapshot(NamedTuple):
    status: OrderingStatus
    open_writers: Int64Array
    late_read_count: int


class OrderedJudge:
    def __init__(self, judge: Judge, stage: OrderingStage, slice_seconds: float) -> None:
        self.judge = judge
        judge.repeat_stale_reads(_STALE_REPEAT_NANOSECONDS)
        self.stage = stage
        stage.restore_outcome_counts(judge.counts)
        self.position = stage.position  # every event with a smaller time has been judged
        self.replayed_read_count = 0  # the part of `stage.late_read_count` that `judge` has judged
        # They get the operations before each message, in slices of any size.
        self.record_consumers: list[Callable[[OrderedRecords], None]] = []
        self.message_consumers: list[MessageConsumer] = []
        self._snapshot: _StageSnapshot | None = None  # while a thread changes the stage
        self._slice_seconds = slice_seconds
        self._max_slice_blocks = int(slice_seconds * _MAX_SLICE_BLOCKS_PER_SECOND)
        self._slice_blocks = self._max_slice_blocks

    @property
    def counts(self) -> JudgeCounts:
        counts = self.judge.counts
        late_count = (self._snapshot or self.stage).late_read_count
        counts.reads_not_replayed = late_count - self.replayed_read_count
        return counts

    @property
    def is_ordering(self) -> bool:
        """Whether a thread is changing `stage`, which must not be read meanwhile."""
        return self._snapshot is not None

    def get_unsettled_writers(self) -> Int64Array:
        """Return the writers with an open operation or an unknown write without a write fence."""
        writers = self._snapshot.open_writers if self._snapshot else self.stage.get_open_writers()
        return np.union1d(self.judge.get_unsettled_writers(), writers)

    def get_ordering_status(self) -> OrderingStatus:
        return self._snapshot.status if self._snapshot else self.stage.get_status()

    async def apply_records(self, records: RecordArray) -> AsyncIterator[list[Event]]:
        """Read the records at `stage.log_position`, and yield the events of each slice of work.

        Between slices the judge may be queried, but neither it nor the stage may be checkpointed.
        """
        for events in self.apply_ordered(await self.order_records(records)):
            yield events
        self.advance_position()

    def apply_ordered(self, ordered: OrderedRecords) -> Iterator[list[Event]]:
        """Apply a part of the result of `order_records`. `advance_position` follows the last."""
        if len(ordered.positions) and ordered.positions[0] < self.judge.position:  # after a replay
            minimums = self.judge.position + np.arange(len(ordered.positions))
            ordered = ordered._replace(positions=np.maximum(ordered.positions, minimums))
        kinds = ordered.records["kind"]
        is_stop = (kinds == RecordKind.NUMBER_GAP.value) | (kinds == RecordKind.MESSAGE.value)
        totals = np.cumsum(ordered.records["count"], dtype=np.int64)
        start = 0
        for stop in (*np.flatnonzero(is_stop).tolist(), len(kinds)):
            while start < stop:
                limit = totals[start] + self._slice_blocks  # payload records have no count
                end = min(int(totals.searchsorted(limit, "right")), stop)
                yield self._apply_slice(ordered.select_range(start, end))
                start = end
            if stop < len(kinds) and kinds[stop] == RecordKind.MESSAGE.value:
                position, log_position = ordered.positions[stop], ordered.log_positions[stop]
                message = decode_message(ordered.records[stop:], int(position), int(log_position))
                yield self._apply_message(message)
                start = stop + count_message_records(message)
            elif stop < len(kinds):
                self.judge.skip_gap(int(ordered.positions[stop]))
                self.judge.advance_position(self.judge.position + 1)
                start = stop + 1

    def advance_position(self) -> None:
        self.judge.advance_position(self.stage.position)
        self.position = self.stage.position

    def skip_gap(self, resume_position: int) -> None:
        """Continue at the log position `resume_position`. Only invalid bytes are reported then."""
        self.stage.skip_gap(resume_position)
        self.judge.skip_gap(max(self.judge.position, self.stage.position))
        self.position = self.stage.position

    async def order_records(self, records: RecordArray) -> OrderedRecords:
        stage = self.stage
        if len(records) + stage.pending_count <= _MAX_INLINE_ROW_COUNT:
            return stage.order_records(records)
        self._snapshot = _StageSnapshot(
            stage.get_status(), stage.get_open_writers(), stage.late_read_count
        )
        ordered = await asyncio.to_thread(stage.order_records, records)
        self._snapshot = None
        return ordered

    def _apply_slice(self, ordered: OrderedRecords) -> list[Event]:
        started_at = time.monotonic()
        events = self.judge.apply(ordered.records, ordered.positions)
        for event in events:
            if not isinstance(event, Note):
                index = ordered.positions.searchsorted(event.position)
                event.log_position = ordered.log_positions.item(index)
                event.record_flags = ordered.records["flags"].item(index)
        for consume in self.record_consumers:
            consume(ordered)
        is_slow = time.monotonic() - started_at > self._slice_seconds
        size = self._slice_blocks // 2 if is_slow else self._slice_blocks * 5 // 4
        self._slice_blocks = min(max(size, _MIN_SLICE_BLOCKS), self._max_slice_blocks)
        return events

    def _apply_message(self, message: Message) -> list[Event]:
        self.judge.advance_position(message.position)
        events = [event for consume in self.message_consumers for event in consume(message)]
        if message.message_type == MessageType.READ_BACK_REPLIES:
            self.judge.apply_read_back(message.decode_value(ReadBackReplies))
        self.judge.advance_position(message.position + count_message_records(message))
        return events
