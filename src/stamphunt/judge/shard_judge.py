"""Judges one shard's log, and replays a part of it when outcomes arrive behind the watermark.

After a replay, the judge and the heal rule are in the state that they would have if the outcomes
had been in time. When it happens and what it reports depend only on the log.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable, Hashable, Iterable
from itertools import chain

import numpy as np
import zstandard
from msgspec import Struct, msgpack

from stamphunt.judge.events import EventLog
from stamphunt.judge.heal.consumer import HealConsumer
from stamphunt.judge.operation_index.log_reader import LogReader
from stamphunt.judge.ordering.corrections import EventCorrections
from stamphunt.judge.ordering.ordered_judge import OrderedJudge
from stamphunt.judge.ordering.rows import concatenate_rows, decode_rows, select_rows
from stamphunt.judge.ordering.sorting import OrderedRecords
from stamphunt.judge.ordering.stage_state import CORRECTION_DTYPE
from stamphunt.judge.protocol import Checkpoint
from stamphunt.judge.results import ContentChange, Event, Note, Violation
from stamphunt.judge.scheduler import LogQuantum
from stamphunt.judge.snapshots import SnapshotStore
from stamphunt.model.arrays import RecordArray
from stamphunt.model.content import PREFILL_WRITER, make_stamp
from stamphunt.model.findings import FILE_KINDS
from stamphunt.model.layout import FILE_SHIFT
from stamphunt.model.records import FLAG_HAS_PAYLOAD, RecordKind

logger = logging.getLogger(__name__)

# The age limit of a late outcome: about an hour of one shard at full scale. It is no duration,
# because each failover of the reference clock skips minutes.
MAX_REPLAY_RECORDS = 1 << 25
_AGE_STEP_COUNT = 32
# Under load, the next replay waits for a quarter of the time that the last one covered, plus this.
_MIN_PAUSE_NANOSECONDS = 10 * 10**9
_CHUNK_RECORDS = 1 << 16
_SNAPSHOT_RECORDS = 1 << 20  # during a replay
_NO_WRITE = make_stamp(PREFILL_WRITER, 0)  # its cancellation only marks blocks as changed


class _ReplayState(Struct):
    count: int = 0
    # The log position and time of the first generation in each step of the age limit.
    generations: list[tuple[int, int]] = []
    min_start_time: int = 0  # of a replay: the time of a generation beyond the age limit
    next_time: int = 0  # the first generation that may start a replay under load
    read_count: int = 0  # of blocks, as `OrderedJudge.replayed_read_count`
    corrections: bytes = b""  # rows of CORRECTION_DTYPE that a later replay must apply again
    first_blocks: dict[tuple[int, int], int] = {}  # of reported file defects, by `_get_file_key`


class ShardJudge:
    """`ordered` and `heal` stay the same objects, and a replay replaces their contents."""

    def __init__(
        self,
        snapshots: SnapshotStore,
        events: EventLog,
        create_reader: Callable[[int], LogReader],
        checkpoint: Checkpoint | None = None,
    ) -> None:
        """`create_reader` takes the log position at which the reader's log ends."""
        self.snapshots = snapshots
        self._events = events
        self._create_reader = create_reader
        snapshot = checkpoint.get_snapshot() if checkpoint else None
        self.ordered, self.heal = snapshots.open_rules(snapshot)
        self.replay_lock = asyncio.Lock()  # a replay adds files to the store
        self.is_in_replay = False
        self.expired_write_count = 0  # of blocks whose late outcomes were too old; callers reset it
        self._state = _ReplayState()
        if checkpoint and checkpoint.replay_file:
            data = zstandard.decompress(snapshots.store.read_bytes(checkpoint.replay_file))
            self._state = msgpack.decode(data, type=_ReplayState)
        self.ordered.replayed_read_count = self._state.read_count
        if checkpoint:
            snapshots.retained = list(checkpoint.earlier_snapshots)

    @property
    def replay_count(self) -> int:
        return self._state.count

    def encode_replay_state(self) -> bytes | None:
        """Return the content of a checkpoint's `replay_file`, if it needs one."""
        if self._state == _ReplayState():
            return None
        return zstandard.compress(msgpack.encode(self._state), 1)

    def discard_expired_state(self) -> None:
        """Drop the snapshots and corrections that no replay can need. Call it between chunks."""
        oldest = self.snapshots.discard_before(self._state.min_start_time)
        rows = decode_rows(self._state.corrections, CORRECTION_DTYPE)
        self._state.corrections = select_rows(rows, rows["due_at"] >= oldest).tobytes()

    async def apply_records(self, records: RecordArray) -> AsyncIterator[list[Event]]:
        """Like `OrderedJudge.apply_records`. The events are also appended to the event log."""
        live = self.ordered
        remaining = await live.order_records(records)
        while True:
            end = self._find_replay_index(remaining)
            self._advance_age_limit(remaining.select_range(0, end + 1))
            for events in live.apply_ordered(remaining.select_range(0, end)):
                self._append_events(events)
                yield events
            if end == len(remaining.records):
                break
            async with self.replay_lock:
                self.is_in_replay = True
                events, remaining = await self._replay(
                    records, remaining.select_range(end, len(remaining.records))
                )
                self.is_in_replay = False
            self._append_events(events)
            yield events
        live.advance_position()

    def _advance_age_limit(self, ordered: OrderedRecords) -> None:
        state, step = self._state, MAX_REPLAY_RECORDS // _AGE_STEP_COUNT
        for index in np.flatnonzero(ordered.records["kind"] == RecordKind.GENERATION.value):
            log_position, generations = ordered.log_positions.item(index), state.generations
            if log_position // step > (generations[-1][0] // step if generations else 0):
                generations.append((log_position, ordered.records["address"].item(index)))
            while generations and generations[0][0] < log_position - MAX_REPLAY_RECORDS:
                state.min_start_time = max(state.min_start_time, generations.pop(0)[1])

    def _find_replay_index(self, ordered: OrderedRecords) -> int:
        """Return the index of the first generation that starts a replay, or the length."""
        records = ordered.records
        if not len(late := self.ordered.stage.late_outcomes):
            return len(records)
        times, active_host_counts = records["address"], records["content"]
        is_due = (records["kind"] == RecordKind.GENERATION.value) & (times > late["due_at"].min())
        is_due &= (times >= self._state.next_time) | (active_host_counts == 0)
        return int(is_due.argmax()) if is_due.any() else len(records)

    async def _replay(
        self, records: RecordArray, unjudged: OrderedRecords
    ) -> tuple[list[Event], OrderedRecords]:
        """Judge the log again up to the generation with which `unjudged` starts.

        The stage has released it for `records`. Return the new events, and the records after it.
        """
        live, state = self.ordered, self._state
        time = unjudged.records["address"].item(0)
        position = max(unjudged.positions.item(0), live.judge.position)
        rows = self._prepare_corrections(live.stage.take_late_outcomes(time), time)
        if not len(rows):
            return [], unjudged
        state.count += 1
        start_time = int(rows["start_time"].min())
        rows = concatenate_rows([decode_rows(state.corrections, CORRECTION_DTYPE), rows])

        reader = self._create_reader(live.stage.log_position)
        await reader.wait_for_files()
        snapshot = self.snapshots.discard_after(start_time)
        replay, heal = await asyncio.to_thread(self.snapshots.open_rules, snapshot)
        logger.info("replaying from log_position=%d for late outcomes", replay.stage.log_position)
        needed = select_rows(rows, rows["due_at"] >= replay.stage.watermark)
        replay.stage.set_corrections(await _load_corrections(reader, needed))
        found = await self._catch_up(replay, heal, reader, reader.end_position - len(records))
        remaining = await replay.order_records(records)
        is_generation = remaining.records["kind"] == RecordKind.GENERATION.value
        is_generation &= remaining.log_positions == unjudged.log_positions.item(0)
        end = (
            int(is_generation.argmax()) if is_generation.any() else len(is_generation)
        )  # it may be lost by now
        found += await _collect_events(replay.apply_ordered(remaining.select_range(0, end)))
        replay.stage.set_corrections(None)
        replay.stage.take_late_outcomes(time)
        if live.judge.history_lost and not replay.judge.history_lost:
            replay.judge.skip_gap(replay.judge.position)
        replay.judge.advance_position(position + 1)

        state.read_count += replay.judge.counts.reads_judged - live.judge.counts.reads_judged
        state.corrections = rows.tobytes()
        state.next_time = time + _MIN_PAUSE_NANOSECONDS + (time - start_time) // 4
        live.judge, live.stage, live.replayed_read_count = (
            replay.judge,
            replay.stage,
            state.read_count,
        )
        self.heal.adopt_state(heal)
        events = self._select_new_events(found, start_time)
        for event in events:
            event.position = position
        return events, remaining.select_range(end + 1, len(is_generation))

    async def _catch_up(
        self, replay: OrderedJudge, heal: HealConsumer, reader: LogReader, end_position: int
    ) -> list[Event]:
        events: list[Event] = []
        while (start := replay.stage.log_position) < end_position:
            ranges, end = await reader.read_chunk(start, min(start + _CHUNK_RECORDS, end_position))
            for log_position, records in [*ranges, (min(end, end_position), None)]:
                if log_position > replay.stage.log_position:
                    replay.skip_gap(log_position)
                if records is not None:
                    ordered = await replay.order_records(records)
                    events += await _collect_events(replay.apply_ordered(ordered))
                    replay.advance_position()
            await self.snapshots.retain_state(replay, heal, _SNAPSHOT_RECORDS)
        return events

    def _prepare_corrections(self, late: RecordArray, time: int) -> RecordArray:
        """Return the corrections of the replay at the generation `time`.

        The audit looks for blocks whose legal contents have changed since its last generation, so
        the blocks of late writes are marked. Of an expired read, only invalid bytes are judged.
        """
        is_expired = late["start_time"] < self._state.min_start_time
        is_result = late["kind"] == RecordKind.READ_RESULT.value
        is_write = ~is_result & (late["kind"] != RecordKind.READ_BEGIN.value)
        is_write_end = is_write & (late["sort_key"] & 1 == 1)
        self.expired_write_count += int(late["count"][is_expired & is_write_end].sum())
        invalid = select_rows(late, is_expired & is_result & (late["content"] < 0))
        invalid["kind"] = RecordKind.READ_LATE
        marks = select_rows(late, is_write & ~is_expired)
        marks["kind"], marks["operation"] = RecordKind.WRITE_NOT_ISSUED, _NO_WRITE
        present = concatenate_rows([invalid, marks])
        present["start_time"] = present["due_at"] = time - 1
        present["sort_key"], present["clock_id"] = 2 * time - 1, 0
        return concatenate_rows([select_rows(late, ~is_expired), present])

    def _select_new_events(self, events: list[Event], start_time: int) -> list[Event]:
        """The events before `start_time` are those that the replaced judge has reported."""
        reported: set[Hashable] = set()
        for event in chain.from_iterable(self._events.iterate_batches(start_time)):
            reported.update(_list_identities(event))
            if isinstance(event, Violation) and event.kind in FILE_KINDS:
                self._state.first_blocks[_get_file_key(event)] = event.address
        self._merge_file_defects(events)
        return [
            event
            for event in events
            if event.position >= start_time and reported.isdisjoint(_list_identities(event))
        ]

    def _append_events(self, events: list[Event]) -> None:
        if self._state.first_blocks:
            self._merge_file_defects(events)
        self._events.append(events)

    def _merge_file_defects(self, events: list[Event]) -> None:
        """A replay may see a file's defect first at another block, and it stays one finding."""
        for event in events:
            if isinstance(event, Violation) and event.kind in FILE_KINDS:
                address = self._state.first_blocks.get(_get_file_key(event), event.address)
                if address != event.address:
                    event.address, event.expected = address, []


def _get_file_key(violation: Violation) -> tuple[int, int]:
    return violation.address >> FILE_SHIFT, violation.content


def _list_identities(event: Event) -> list[Hashable]:
    """Two events are the same if they reject one record, or one content in the same way."""
    if isinstance(event, Note):
        return [event.data]
    if isinstance(event, ContentChange):
        return [(event.address, event.log_position, "change")]
    return [(event.address, event.log_position), (event.address, event.kind, event.content)]


async def _collect_events(slices: Iterable[list[Event]]) -> list[Event]:
    events, quantum = [], LogQuantum()
    for part in slices:
        events += part
        await quantum.yield_if_expired()
    return events


async def _load_corrections(reader: LogReader, rows: RecordArray) -> EventCorrections:
    payloads = {}
    for index in np.flatnonzero(rows["flags"] & FLAG_HAS_PAYLOAD).tolist():
        log_position = rows["log_position"].item(index)
        if len(records := await reader.read_payload(log_position)):
            payloads[log_position] = records
        else:
            rows["flags"][index] ^= FLAG_HAS_PAYLOAD
    return await asyncio.to_thread(EventCorrections, rows, payloads)
