"""One shard's judge behind its ordering stage, with the slow path for late outcomes."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable
from typing import NamedTuple

import numpy as np

from stamphunt.judge.judge import Judge
from stamphunt.judge.operation_index.log_reader import LogReader
from stamphunt.judge.ordering import slow_path
from stamphunt.judge.ordering.replay_entries import get_operations
from stamphunt.judge.ordering.sorting import OrderedRecords
from stamphunt.judge.ordering.stage import OrderingStage
from stamphunt.judge.ordering.stage_state import OVERWRITTEN_KIND
from stamphunt.judge.protocol import OrderingStatus
from stamphunt.judge.results import Event, JudgeCounts, Note
from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.messages import Message, count_message_records, decode_message
from stamphunt.model.records import FLAG_HAS_PAYLOAD, RecordKind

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
    def __init__(
        self,
        judge: Judge,
        stage: OrderingStage,
        create_reader: Callable[[int], LogReader],
        slice_seconds: float,
    ) -> None:
        """`create_reader` takes the log position at which the reader's log ends."""
        self.judge = judge
        judge.repeat_stale_reads(_STALE_REPEAT_NANOSECONDS)
        self.stage = stage
        stage.restore_outcome_counts(judge.counts)
        self.position = stage.position  # every event with a smaller time has been judged
        self.is_on_slow_path = False
        self.partly_replayed_count = 0  # of late outcomes; the caller resets it
        self.last_records: OrderedRecords | None = None  # of the last `apply_records`
        # They get the operations before each message, in slices of any size.
        self.record_consumers: list[Callable[[OrderedRecords], None]] = []
        self.message_consumers: list[MessageConsumer] = []
        self._snapshot: _StageSnapshot | None = None  # while a thread changes the stage
        self._create_reader = create_reader
        self._slice_seconds = slice_seconds
        self._max_slice_blocks = int(slice_seconds * _MAX_SLICE_BLOCKS_PER_SECOND)
        self._slice_blocks = self._max_slice_blocks

    @property
    def counts(self) -> JudgeCounts:
        counts = self.judge.counts
        counts.reads_judged += (self._snapshot or self.stage).late_read_count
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
        ordered = self.last_records = await self._order_records(records)
        kinds = ordered.records["kind"]
        is_stop = (kinds == RecordKind.NUMBER_GAP.value) | (kinds == RecordKind.MESSAGE.value)
        if self.stage.has_late_outcomes:
            is_stop |= kinds == RecordKind.GENERATION.value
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
                yield await self._handle_stop(ordered.select_range(stop, stop + 1))
                start = stop + 1
        self.judge.advance_position(self.stage.position)
        self.position = self.stage.position

    def skip_gap(self, resume_position: int) -> None:
        """Continue at the log position `resume_position`. Only invalid bytes are reported then."""
        self.stage.skip_gap(resume_position)
        self.judge.skip_gap(max(self.judge.position, self.stage.position))
        self.position = self.stage.position

    async def _order_records(self, records: RecordArray) -> OrderedRecords:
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
                slow_path.annotate_violation(event, ordered)
        for consume in self.record_consumers:
            consume(ordered)
        is_slow = time.monotonic() - started_at > self._slice_seconds
        size = self._slice_blocks // 2 if is_slow else self._slice_blocks * 5 // 4
        self._slice_blocks = min(max(size, _MIN_SLICE_BLOCKS), self._max_slice_blocks)
        return events

    def _apply_message(self, message: Message) -> list[Event]:
        self.judge.advance_position(message.position)
        events = [event for consume in self.message_consumers for event in consume(message)]
        self.judge.advance_position(message.position + count_message_records(message))
        return events

    async def _handle_stop(self, stop: OrderedRecords) -> list[Event]:
        """`stop` is one NUMBER_GAP or GENERATION."""
        judge, position = self.judge, int(stop.positions[0])
        judge.advance_position(position)
        events: list[Event] = []
        if stop.records["kind"][0] == RecordKind.NUMBER_GAP:
            judge.skip_gap(position)
        else:
            generation = int(stop.records["address"][0])
            events += await self._judge_late_outcomes(generation, int(stop.log_positions[0]))
        judge.advance_position(position + 1)
        return events

    async def _judge_late_outcomes(self, generation: int, log_position: int) -> list[Event]:
        judge, late = self.judge, self.stage.take_late_outcomes(generation)
        is_overwritten = late["kind"] == OVERWRITTEN_KIND
        if is_overwritten.any():
            self._retire_versions(get_operations(late[is_overwritten]).get_tuples())
        if not len(late := late[~is_overwritten]):
            return []
        reader = self._create_reader(max(log_position, int(late["log_position"].max())) + 1)
        self.is_on_slow_path = True
        result = await slow_path.judge_late_outcomes(judge, reader, late, generation)
        self.is_on_slow_path = False
        self.partly_replayed_count += len(late) * reader.has_skipped_pages
        if reader.has_missed_records:
            judge.skip_gap(judge.position)
        self._retire_versions(result.overwritten)
        has_bytes = (late["content"] < 0) & (late["flags"] & FLAG_HAS_PAYLOAD > 0)
        for content in np.unique(late["content"][has_bytes]).tolist():
            judge.admit_judged_bytes(content)
        for violation in result.violations:
            violation.position = judge.position
        return [*filter(judge.admit_violation, result.violations), *result.changes]

    def _retire_versions(self, versions: list[tuple[int, int]]) -> None:
        """Those that an open read keeps legal are tried again at the next generation."""
        remaining = []
        for address, stamp in versions:
            if not self.judge.retire_stamp(address, stamp):
                stamps = self.judge.get_block_states(np.array([address])).get_stamps(0)
                if stamp in stamps and len(stamps) > 1:
                    remaining.append((address, stamp))
        if remaining:
            self.stage.add_overwritten(remaining)
