"""The judge: a deterministic function of one shard's log. See docs/internals/judge.md.

Its results do not depend on how the log is divided into chunks, on the cache size, on queries,
or on checkpoints. After any exception the judge refuses all calls: create or restore another one.
"""

from collections.abc import Sequence
from concurrent.futures import Executor
from pathlib import Path

import numpy as np

from stamphunt.judge.block_index.files import CorruptFileError
from stamphunt.judge.failure_guard import FailureGuard
from stamphunt.judge.results import (
    BlockStates,
    Event,
    JudgeCounts,
    LastRead,
    Note,
    ReadBackReplies,
    concatenate_states,
)
from stamphunt.judge.rule import (
    batch,
    cache,
    checkpoint,
    dispatch,
    invariants,
    prefill,
    read_back,
    versions,
)
from stamphunt.judge.rule import heap as h
from stamphunt.judge.rule.classifier import Classifier, Subject
from stamphunt.judge.rule.state import JudgeState
from stamphunt.judge.sorted_runs import NO_KEY
from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.content import PREFILL_STAMP, is_piece
from stamphunt.model.layout import Layout
from stamphunt.model.records import (
    FLAG_HAS_PAYLOAD,
    PAYLOAD_BYTES_PER_RECORD,
    RECORD_DTYPE,
    RecordKind,
    decode_payload,
    make_control_record,
)
from stamphunt.model.scenario import Consistency

DEFAULT_CACHE_BLOCKS = 1 << 20
DEFAULT_SCAN_LIMIT = 1 << 20
POSITION_LIMIT = 1 << 63 - cache.FLAG_BITS  # an index row has a position and flags in one word
_BATCH_SIZE = 1 << 14  # records, and blocks of a query


class Judge(FailureGuard):
    def __init__(
        self,
        layout: Layout,
        consistency: Consistency,
        directory: Path | None,
        cache_blocks: int = DEFAULT_CACHE_BLOCKS,
    ) -> None:
        """With `directory=None` all state stays in memory, and there are no checkpoints."""
        self.layout = layout
        self.consistency = consistency
        self.position = 0  # of the next record
        self._state = JudgeState(consistency == "linearizable", directory, cache_blocks)
        self._classifier = Classifier(layout, self._state)
        self._held_records = np.zeros(0, RECORD_DTYPE)  # a record and a part of its payload
        self._batch = batch.create_batch()

    @classmethod
    def restore(
        cls,
        layout: Layout,
        consistency: Consistency,
        directory: Path,
        paths: Sequence[Path],
        cache_blocks: int = DEFAULT_CACHE_BLOCKS,
        only_address: int | None = None,
    ) -> "Judge":
        """Continue from a checkpoint. Its files are used in place, and must keep their names.

        With `only_address`, few files are read, and the judge can only return that block's state.
        Raises CorruptFileError, an OSError, if they are damaged or belong to another run.
        """
        judge = cls(layout, consistency, directory, cache_blocks)
        progress = checkpoint.read_checkpoint(judge._state, paths, only_address)
        if (progress.layout, progress.consistency) != (layout, consistency):
            raise CorruptFileError(
                f"{paths[-1]} has {progress.layout} and consistency={progress.consistency}, "
                f"expected {layout} and consistency={consistency}"
            )
        judge.position = progress.position
        judge._held_records = np.frombuffer(progress.held_records, RECORD_DTYPE)
        judge._classifier.mixed_count = progress.mixed_count
        judge._classifier.assumed_mix_count = progress.assumed_mix_count
        judge._classifier.mixed_bytes = progress.mixed_bytes
        judge._classifier.mixed_reads = {
            (read.address, read.stamp): read for read in progress.mixed_reads
        }
        judge.check_invariants()
        return judge

    @property
    def history_lost(self) -> bool:
        return bool(self._state.heap[h.IS_HISTORY_LOST])

    @property
    def counts(self) -> JudgeCounts:
        counts = self._state.compute_counts()
        counts.reads_mixed = self._classifier.mixed_count
        counts.reads_assumed_mixed = self._classifier.assumed_mix_count
        return counts

    def set_merge_executor(self, executor: Executor) -> None:
        """Save and merge large runs on its one thread, so that calls do not wait for the disk."""
        self._state.set_executor(executor)

    def apply(self, records: RecordArray, positions: Int64Array | None = None) -> list[Event]:
        """Apply the records at `positions`, which ascend strictly. Payloads must be complete.

        Without `positions`, the records are numbered from `position` on, and a record takes effect
        once a call has completed its payload.
        """
        if positions is None:
            start = self.position - len(self._held_records)
            if len(self._held_records):
                records = np.concatenate((self._held_records, records))
            positions = np.arange(start, start + len(records))
            end = _find_complete_end(records)
        else:
            positions, end = np.require(positions, np.int64, ["C", "A", "W"]), len(records)
            _check_positions(positions, len(records), self.position)
        records = np.require(records, RECORD_DTYPE, ["C", "A"])
        events: list[Event] = []
        index = 0
        while index < end:
            index += self._apply_batch(records[index:end], positions[index:end], events)
            self._state.flush_tombstones()
            self._state.compact_indexes()
        self._held_records = records[end:].copy()
        if len(records):
            self.position = positions.item(-1) + 1
        return events

    def apply_read_back(self, replies: ReadBackReplies) -> None:
        """Mark the unknown writes in `replies` as read. It takes two positions."""
        state = self._state
        if not self.history_lost:
            records = read_back.create_reads(state, replies)
            positions = self.position + np.repeat([0, 1], len(records) // 2)
            read_count, index = state.heap.item(h.READS_JUDGED), 0
            while index < len(records):
                index += self._apply_batch(records[index:], positions[index:], [])
                state.flush_tombstones()
            state.heap[h.READS_JUDGED] = read_count
        self.position += 2

    def advance_position(self, position: int) -> None:
        """State that no further record precedes `position`. A smaller one has no effect."""
        self.position = max(self.position, position)

    def repeat_stale_reads(self, interval: int) -> None:
        """Report old content again if it is still read `interval` positions later."""
        self._classifier.stale_repeat_interval = interval

    def skip_gap(self, resume_position: int) -> None:
        """Continue after records that are lost. No ordering violation is reported afterwards."""
        if resume_position < self.position:
            raise ValueError(
                f"resume_position={resume_position} is before position={self.position}"
            )
        self._state.heap[h.IS_HISTORY_LOST] = 1
        self._held_records = self._held_records[:0]
        # The outcomes of open operations may be in the gap.
        for writer in self.get_unsettled_writers().tolist():
            record = make_control_record(RecordKind.WRITER_CLOSED, content=writer)
            self._apply_batch(record, np.array([self.position]), [])
        self.position = resume_position

    def get_block_states(self, addresses: Int64Array) -> BlockStates:
        """Return the states in the order of `addresses`."""
        addresses = np.array(addresses, np.int64)
        parts = []
        for start in range(0, len(addresses), _BATCH_SIZE):
            states = self._state.query_blocks(addresses[start : start + _BATCH_SIZE])
            parts.append(_sort_stamps(states))
        return parts[0] if len(parts) == 1 else concatenate_states(parts)

    def scan(
        self,
        starts: Int64Array,
        ends: Int64Array,
        changed_since: int = 0,
        limit: int = DEFAULT_SCAN_LIMIT,
    ) -> BlockStates:
        """Return the first `limit` written blocks with a changed position >= `changed_since`.

        Only the sorted, disjoint extents `[starts[i], ends[i])` are searched.
        """
        return self.get_block_states(self.scan_addresses(starts, ends, changed_since, limit))

    def scan_addresses(
        self, starts: Int64Array, ends: Int64Array, changed_since: int, limit: int
    ) -> Int64Array:
        """Like `scan`, without the states."""
        self._state.flush_blocks()
        self._state.compact_indexes()
        minimum = min(max(changed_since, 0), self.position + 1) << cache.FLAG_BITS
        return self._state.blocks.scan_keys(starts, ends, minimum, limit)

    def scan_last_reads(self, start: int) -> tuple[list[LastRead], int | None]:
        """Search some written blocks from `start` on. Also return the next `start`, if any."""
        if not self._state.compute_counts().writes_unknown:  # a read orders all other writes
            return [], None
        states = self.scan(np.array([start]), np.array([NO_KEY]), limit=_BATCH_SIZE)
        reads = self.find_last_reads(states.list_undecided_addresses())
        return reads, states.addresses.item(-1) + 1 if len(states) == _BATCH_SIZE else None

    def find_last_reads(self, addresses: Int64Array) -> list[LastRead]:
        """`addresses` are a result of `BlockStates.list_undecided_addresses`."""
        return self._state.find_last_reads(addresses)

    def find_scan_end(self, start: int, block_count: int) -> int:
        """Return an address above `start`, with roughly `block_count` written blocks between."""
        return self._state.blocks.find_scan_end(start, block_count)

    def get_unsettled_writers(self) -> Int64Array:
        """Return the writers with an open operation or an unknown write without a fence."""
        heap, nodes = self._state.heap, self._state.get_writer_nodes()
        has_open = heap[nodes + h.OPEN_LIST + h.NEXT] != nodes + h.OPEN_LIST
        has_unknown = heap[nodes + h.UNKNOWN_LIST + h.NEXT] != nodes + h.UNKNOWN_LIST
        writers: Int64Array = heap[nodes[has_open | has_unknown] + h.KEY]
        return writers

    def check_invariants(self) -> None:
        """Raise InvariantError if the state in memory is inconsistent."""
        invariants.check_invariants(self._state.heap, self._state.slots, self._state.dirty)

    def close(self) -> None:
        """Unmap the files and free the cache now, whatever still refers to the judge."""
        self.record_failure(OSError("the judge is closed"))
        self._state.close()

    def write_checkpoint(self) -> list[Path]:
        """Return immutable files that stay valid until the next call. The last is the manifest."""
        return self.capture_checkpoint().write_manifest()

    def capture_checkpoint(self) -> checkpoint.CapturedCheckpoint:
        """The part of `write_checkpoint` during which the judge must not change."""
        self.check_invariants()
        progress = checkpoint.Progress(
            layout=self.layout,
            consistency=self.consistency,
            position=self.position,
            held_records=self._held_records.tobytes(),
            mixed_count=self._classifier.mixed_count,
            assumed_mix_count=self._classifier.assumed_mix_count,
            mixed_bytes=self._classifier.mixed_bytes,
            mixed_reads=list(self._classifier.mixed_reads.values()),
        )
        return checkpoint.capture_checkpoint(self._state, progress)

    def _apply_batch(self, records: RecordArray, positions: Int64Array, events: list[Event]) -> int:
        """Apply a prefix of `records`, and return its length."""
        state = self._state
        words = batch.view_words(records[:_BATCH_SIZE])
        record_count, block_count = batch.collect_blocks(words, self._batch)
        if record_count == 0:
            record_count = prefill.count_leading_prefills(records[:_BATCH_SIZE])
            self._apply_prefills(records[:record_count], positions, events)
            return record_count
        state.load_blocks(self._batch[batch.ADDRESSES :][:block_count], self._batch[batch.SLOTS :])
        state.reserve_nodes(record_count, block_count)
        words = words[:record_count]
        cursor = np.zeros(dispatch.CURSOR_SIZE, np.int64)
        while reason := dispatch.apply_records(
            state.heap, state.slots, state.dirty, words, self._batch, positions, cursor
        ):
            event = self._handle_stop(reason, records, cursor)
            if event is not None:
                events.append(event)
        return record_count

    def _handle_stop(self, reason: int, records: RecordArray, cursor: Int64Array) -> Event | None:
        state, index = self._state, cursor.item(dispatch.RECORD_INDEX)
        address, content, operation, _, _, kind, flags = records[index].item()
        cursor[dispatch.IS_HANDLED] = 1
        if reason == dispatch.NOTE:
            return Note(state.heap.item(h.NOW), _get_payload(records, index) or b"")
        state.flush_tombstones()
        address += cursor.item(dispatch.BLOCK_OFFSET)
        subject = Subject(cursor.item(dispatch.STOPPED_BLOCK), address, operation, content)
        if reason == dispatch.ILLEGAL_READ:
            return self._classifier.classify_illegal_read(subject)
        if reason == dispatch.CHANGED_READ:
            return self._classifier.apply_changed_read(subject)
        if reason == dispatch.INVALID_READ:
            data = _get_payload(records, index) if flags & FLAG_HAS_PAYLOAD else None
            if is_piece(content):
                return self._classifier.classify_piece(subject, data)
            is_whole = data is not None and len(data) == self.layout.block_size
            return self._classifier.classify_invalid_read(subject, data if is_whole else None)
        if reason == dispatch.ILLEGAL_OUTCOME:
            if kind != RecordKind.WRITE_ACKNOWLEDGED:
                state.reinstate_predecessors(subject.block, operation)
            return self._classifier.classify_illegal_outcome(subject, RecordKind(kind))
        tombstone = state.outcomes.find_tombstone(address, operation)
        if tombstone is not None and tombstone.flags & h.OUTCOME_MASK == h.UNKNOWN:
            versions.restore_version(state.heap, subject.block, operation, *tombstone)
            cursor[dispatch.IS_HANDLED] = 0
        return None

    def _apply_prefills(
        self, records: RecordArray, positions: Int64Array, events: list[Event]
    ) -> None:
        state = self._state
        used = prefill.find_used_blocks(state, records)
        if len(used) and len(records) > 1:
            for index in range(len(records)):
                self._apply_prefills(records[index : index + 1], positions[index:], events)
            return
        # For a block that is already in use, the prefill is an ordinary write.
        steps = [(RecordKind.WRITE_INTENT, state.prefill_begun)]
        if records["kind"][0] == RecordKind.PREFILL_ACKNOWLEDGED:
            steps.append((RecordKind.WRITE_ACKNOWLEDGED, state.prefill_acknowledged))
        for kind, extents in steps:
            for address in used[~extents.contains(used)].tolist():
                record = np.array([(address, 0, PREFILL_STAMP, 0, 1, kind, 0)], RECORD_DTYPE)
                self._apply_batch(record, positions, events)
        prefill.add_extents(state, records)


def _check_positions(positions: Int64Array, record_count: int, minimum: int) -> None:
    steps = np.diff(positions, prepend=minimum - 1, append=POSITION_LIMIT)
    if len(positions) != record_count or (steps <= 0).any():
        raise ValueError(
            f"positions={positions} must be {record_count} strictly ascending values "
            f"from {minimum} to {POSITION_LIMIT - 1}"
        )


def _find_complete_end(records: RecordArray) -> int:
    """Return the length of `records` without a last record whose payload is incomplete."""
    owner = len(records) - 1
    if owner >= 0 and records["kind"][owner] == RecordKind.PAYLOAD:
        owners = np.flatnonzero(records["kind"] != RecordKind.PAYLOAD)
        owner = int(owners[-1]) if len(owners) else -1
    if owner < 0:
        return len(records)
    if records["kind"][owner] != RecordKind.NOTE and not records["flags"][owner] & FLAG_HAS_PAYLOAD:
        return len(records)
    available_bytes = (len(records) - owner - 2) * PAYLOAD_BYTES_PER_RECORD
    is_complete = available_bytes >= 0 and available_bytes >= records["address"][owner + 1]
    return len(records) if is_complete else owner


def _get_payload(records: RecordArray, owner: int) -> bytes | None:
    has_payload = owner + 1 < len(records) and records["kind"][owner + 1] == RecordKind.PAYLOAD
    return decode_payload(records, owner) if has_payload else None


def _sort_stamps(states: BlockStates) -> BlockStates:
    lengths = np.diff(states.offsets)
    if (lengths > 1).any():
        blocks = np.repeat(np.arange(len(lengths)), lengths)
        selected = np.flatnonzero(lengths[blocks] > 1)
        stamps = states.stamps[selected]
        states.stamps[selected] = stamps[np.lexsort((stamps, blocks[selected]))]
    return states
