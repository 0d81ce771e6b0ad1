"""The life cycle of a client's calls: start, submission, timeout and outcome."""

import asyncio
import select
from collections.abc import Awaitable, Callable, Iterator
from typing import Protocol

import numpy as np

from stamphunt.clock.machine import read_raw_time
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.arrays import ByteArray, Int64Array
from stamphunt.model.content import encode_file_observation, is_piece
from stamphunt.model.records import RecordKind
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import MIB
from stamphunt.targets.protocol import BlockStatus, IoBatch, Session, ShortReply, TimedCompletion
from stamphunt.targets.short_replies import BlockRead, identify_reply, resolve_joined_blocks
from stamphunt.workload.buffers import BufferPool
from stamphunt.workload.fences import WriteFencer
from stamphunt.workload.requests import NEVER, SECOND
from stamphunt.workload.spool.client_kernels import (
    ADDRESS,
    COMPLETED_AT,
    IS_COMPLETE,
    IS_WRITE,
    ISSUED_AT,
    OFFSET,
    SEQUENCE,
    SERVED_BY,
    fill_writes,
    verify_reads,
)
from stamphunt.workload.spool.writer import InvalidBlock, SpoolWriter

_BATCH_BYTES = MIB
_TOTAL_BUFFER_BYTES = 1024 * MIB  # of all clients together
_EVENTS_PER_BLOCK = 3  # at most: a timeout, a late reply and a file observation
_MAX_REMEMBERED_PAYLOADS = 4096
# Under `regular`, the first reads of some bytes may be excused by a running write. The judge needs
# the bytes again for the read that has no excuse.
_REGULAR_PAYLOAD_REPEATS = 4
FULL_SPOOL_RETRY = SECOND // 100


class CallListener(Protocol):
    def handle_end(self, call_count: int, seconds: float, needs_step: bool) -> None:
        """Calls got their reply or timed out after `seconds`. Late replies count 0.

        With `needs_step`, `issue_calls` has a request to continue, or overdue calls to publish.
        Otherwise the end has only freed capacity.
        """

    def handle_invalid_content(self) -> None: ...

    def handle_exemption(self, reason: UncheckedReason) -> None: ...

    def handle_error(self, error: Exception) -> None: ...


class _Batch(TimedCompletion):
    """Calls that are submitted together."""

    def __init__(
        self,
        table: Int64Array,
        buffer: ByteArray,
        block_size: int,
        on_complete: Callable[["_Batch", Int64Array, int], None],
        on_short_reply: Callable[["_Batch", ShortReply], Awaitable[None]],
    ) -> None:
        block_count = table.item(OFFSET, -1)
        self._on_complete = on_complete
        self._on_short_reply = on_short_reply
        self.short_reads: dict[int, list[BlockRead]] = {}  # by column
        self.table = table
        self.buffer = buffer
        self.words = buffer.view(np.uint64)
        self.contents = np.zeros(block_count, np.int64)
        self.io = IoBatch(
            addresses=table[ADDRESS, :-1],
            offsets=table[OFFSET],
            is_write=table[IS_WRITE, :-1].astype(np.bool_),
            sequences=table[SEQUENCE, :-1],
            buffer=buffer[: block_count * block_size],
            statuses=np.zeros(block_count, np.uint8),
            served_by=table[SERVED_BY, :-1],
            on_short_reply=self.handle_short_reply,
        )
        self.issued_at = table[ISSUED_AT, :-1]
        self.completed_at = table[COMPLETED_AT, :-1]
        self.outstanding_count = len(self.issued_at)
        self.is_late = False

    def __call__(self, indexes: Int64Array) -> None:
        self._on_complete(self, indexes, read_raw_time())

    async def handle_short_reply(self, reply: ShortReply) -> None:
        await self._on_short_reply(self, reply)


class OperationTracker:
    """Invariant: a call reaches the session only after its slot was marked as started."""

    def __init__(
        self,
        spec: RunSpec,
        session: Session,
        spool: SpoolWriter,
        fencer: WriteFencer,
        listener: CallListener,
    ) -> None:
        workload = spec.scenario.workload
        self._layout = spec.layout
        self._block_size = spec.layout.block_size
        self._timeout = workload.operation_timeout
        is_regular = spec.contract.consistency == "regular"
        self._payload_repeats = _REGULAR_PAYLOAD_REPEATS if is_regular else 1
        self._is_refusal_atomic = spec.contract.atomic_refusal
        self._session = session
        self._spool = spool
        self._fencer = fencer
        self._listener = listener
        self._pool = BufferPool(max_free_bytes=max(2 * MIB, 16 * self._block_size))
        self._payload_counts: dict[tuple[int, int], int] = {}
        self._batch_blocks = max(_BATCH_BYTES // self._block_size, 1)
        self._longest_request = max(workload.write_blocks[1], workload.read_blocks[1])
        buffer_bytes = min(max(_TOTAL_BUFFER_BYTES // workload.client_count, 4 * MIB), 32 * MIB)
        # A batch keeps its whole buffer until its last call returns.
        self._free_blocks = max(buffer_bytes // self._block_size, 4 * self._longest_request)
        self._free_calls = session.max_outstanding_requests
        self._is_closed = False
        self._overdue_count = 0  # calls past their timeout
        self._deadlines: dict[_Batch, int] = {}  # of the batches within their timeout, ascending
        self._timeout_times: dict[_Batch, int] = {}  # of the batches with such calls, ascending
        self.running_count = 0  # calls within their timeout
        self.is_spool_full = False  # as of the last `issue_calls`

    def issue_calls(self, now: int, due_by: int, max_calls: int) -> tuple[int, int]:
        """Submit one batch of the calls that are due. Return their count, and the next due time."""
        spool = self._spool
        spool.set_overdue_calls(self._overdue_count, self._is_blocked())
        spool_blocks = self._count_spool_blocks(spool.count_free_events())
        self.is_spool_full = spool_blocks <= 0
        table, peer_due_at, next_due_at = spool.start_calls(
            now,
            due_by,
            min(max_calls, self._free_calls),
            min(self._batch_blocks, self._free_blocks, spool_blocks),
        )
        if table is None:
            return 0, next_due_at
        block_count = table.item(OFFSET, -1)
        buffer = self._pool.acquire(block_count * self._block_size)
        batch = _Batch(
            table, buffer, self._block_size, self._handle_completion, self._handle_short_reply
        )
        fill_writes(spool.header, table, batch.words)
        # The event loop's timers are too coarse for a race with a peer. Sleeping would delay the
        # timestamps of running calls. Under libfaketime, `time.sleep` can fail with EINVAL.
        if peer_due_at > now and not self.running_count:
            select.select([], [], [], max(peer_due_at - read_raw_time(), 0) / SECOND)
        call_count = batch.outstanding_count
        spool.reserve_events(block_count * _EVENTS_PER_BLOCK)
        self._free_blocks -= block_count
        self._free_calls -= call_count
        self.running_count += call_count
        batch.issued_at.fill(read_raw_time())
        self._session.submit(batch.io, batch)
        if batch.outstanding_count:
            self._deadlines[batch] = read_raw_time() + int(self._timeout * SECOND)
        if self._overdue_count:
            spool.set_overdue_calls(self._overdue_count, self._is_blocked())
        return call_count, next_due_at

    def get_next_deadline(self) -> int:
        """Return when to call `expire_calls`."""
        return next(iter(self._deadlines.values()), NEVER)

    def expire_calls(self, now: int) -> None:
        while self.get_next_deadline() <= now and not self._is_closed:
            self._expire_batch(next(iter(self._deadlines)))

    def close(self) -> None:
        """Record nothing more."""
        self._is_closed = True

    def _count_spool_blocks(self, free_event_count: int) -> int:
        """Return the limit of a batch, which its last call may exceed.

        The events of one short reply stay unreserved, so a reply waits only for the relay.
        """
        longest = self._longest_request
        return (free_event_count - longest) // _EVENTS_PER_BLOCK - longest

    def _is_blocked(self) -> bool:
        """Return whether overdue calls hold the capacity that the next call needs."""
        if self.running_count or not self._overdue_count:
            return False
        spool_blocks = self._count_spool_blocks(self._spool.unreserved_count)
        return not self._free_calls or min(self._free_blocks, spool_blocks) < self._longest_request

    def _handle_completion(self, batch: _Batch, indexes: Int64Array, now: int) -> None:
        try:
            if len(indexes) and not self._is_closed:
                self._complete_calls(batch, np.ascontiguousarray(indexes, np.int64), now)
        except Exception as error:  # the session must not swallow it: events may be missing
            self._listener.handle_error(error)

    async def _handle_short_reply(self, batch: _Batch, reply: ShortReply) -> None:
        try:
            reads = identify_reply(self._layout, reply)
            # The relay signals its confirmations only through the spool.
            while not self._is_closed and self._spool.count_free_events() < len(reads):
                await asyncio.sleep(FULL_SPOOL_RETRY / SECOND)
            if not self._is_closed:
                self._record_short_reply(batch, reply, reads)
        except Exception as error:
            self._listener.handle_error(error)

    def _record_short_reply(self, batch: _Batch, reply: ShortReply, reads: list[BlockRead]) -> None:
        """Record `reply` as a read of its own, because its call may never complete."""
        spool, column = self._spool, reply.request_index
        sequence = spool.allocate_odd_sequence(batch.io.sequences.item(column))
        batch.short_reads.setdefault(column, []).extend(reads)
        invalid_reads = [read for read in reads if read.content < 0]
        spool.copy_payloads(
            [
                InvalidBlock(sequence, read.address, np.frombuffer(read.payload, np.uint8))
                for read in invalid_reads
                if not is_piece(read.content)
            ]
        )
        with spool.hold_events():
            for read in reads:
                spool.record_event(
                    RecordKind.READ_RESULT,
                    sequence,
                    reply.issued_at,
                    range(read.address, read.address + 1),
                    read.content,
                    reply.completed_at,
                )
            for read in invalid_reads:
                spool.save_payload(sequence, read.address, read.payload)
        if invalid_reads:
            self._listener.handle_invalid_content()

    def _complete_calls(self, batch: _Batch, columns: Int64Array, now: int) -> None:
        spool, table, statuses = self._spool, batch.table, batch.io.statuses
        for column in columns.tolist() if batch.short_reads else ():
            resolve_joined_blocks(self._layout, batch.io, column, batch.short_reads.pop(column, ()))
        invalid_count = verify_reads(
            spool.header, table, columns, batch.words, statuses, batch.contents
        )
        invalid_columns = _select_invalid_reads(batch, columns) if invalid_count else None
        if batch.io.file_observations:
            invalid_count += self._record_file_observations(batch, columns)
        if not self._is_refusal_atomic and (statuses == BlockStatus.REFUSED).any():
            _mark_partial_refusals(batch.io, columns)
        outcomes = statuses, batch.contents, batch.is_late, now
        if invalid_columns is None:
            has_unknown_write, has_next_call = spool.record_outcomes(table, columns, *outcomes)
        else:
            # A kill during the file writes loses no result, and only the bytes that `copy_payloads`
            # had no row for. Only reads are held back: a write's record must not fall behind the
            # host's watermark.
            blocks = list(self._iterate_payloads(batch, invalid_columns))
            spool.copy_payloads(blocks)
            other_columns = columns[~np.isin(columns, invalid_columns)]
            has_unknown_write, has_next_call = spool.record_outcomes(
                table, other_columns, *outcomes
            )
            with spool.hold_events():
                spool.record_outcomes(table, invalid_columns, *outcomes)
                for sequence, address, data in blocks:
                    spool.save_payload(sequence, address, data.tobytes())
        if invalid_count:
            self._listener.handle_invalid_content()
        while batch.io.exemptions:
            self._listener.handle_exemption(batch.io.exemptions.pop())
        if has_unknown_write or batch.is_late:
            self._track_unknown_writes(batch, columns, now)
        batch.outstanding_count -= len(columns)
        if not batch.outstanding_count:
            self._deadlines.pop(batch, None)
            if batch.is_late:
                del self._timeout_times[batch]
                self._publish_oldest_timeout()
            batch.io.on_short_reply = None  # a reference cycle would keep the batch alive
            self._pool.release(batch.buffer)
            self._free_blocks += len(statuses)
            spool.reserve_events(-len(statuses) * _EVENTS_PER_BLOCK)
        self._free_calls += len(columns)
        ended_count = 0 if batch.is_late else len(columns)
        self.running_count -= ended_count
        self._overdue_count -= len(columns) - ended_count
        needs_step = has_next_call or batch.is_late or self._overdue_count > 0
        seconds = (now - batch.issued_at.item(0)) / SECOND
        self._listener.handle_end(ended_count, seconds, needs_step)

    def _iterate_payloads(self, batch: _Batch, columns: Int64Array) -> Iterator[InvalidBlock]:
        io, size = batch.io, self._block_size
        for column in columns.tolist():
            start, end = io.offsets[column : column + 2].tolist()
            for offset in (start + np.flatnonzero(batch.contents[start:end] < 0)).tolist():
                address = io.addresses.item(column) + offset - start
                if self._count_payload(address, batch.contents.item(offset)):
                    data = io.buffer[offset * size : (offset + 1) * size]
                    yield InvalidBlock(io.sequences.item(column), address, data)

    def _count_payload(self, address: int, content: int) -> bool:
        """Return whether the journal still needs these bytes from this client."""
        counts = self._payload_counts
        count = counts[address, content] = counts.pop((address, content), 0) + 1
        if len(counts) > _MAX_REMEMBERED_PAYLOADS:
            del counts[next(iter(counts))]
        return count <= self._payload_repeats

    def _record_file_observations(self, batch: _Batch, columns: Int64Array) -> int:
        """Record each as a read of its own, at the first block that was not transferred."""
        io = batch.io
        observed = [column for column in columns.tolist() if column in io.file_observations]
        for column in observed:
            statuses = io.statuses[io.offsets[column] : io.offsets[column + 1]]
            address = io.addresses.item(column) + int(np.argmax(statuses != BlockStatus.OK))
            self._spool.record_event(
                RecordKind.READ_RESULT,
                self._spool.allocate_odd_sequence(io.sequences.item(column)),
                read_raw_time(),
                range(address, address + 1),
                encode_file_observation(io.file_observations[column]),
            )
        return len(observed)

    def _track_unknown_writes(self, batch: _Batch, columns: Int64Array, now: int | None) -> None:
        """`now` is None at a timeout, when the session still owns the statuses."""
        io = batch.io
        for column in columns[io.is_write[columns]].tolist():
            statuses = io.statuses[io.offsets[column] : io.offsets[column + 1]]
            is_unknown = (statuses != BlockStatus.OK) & (statuses != BlockStatus.REFUSED)
            is_unknown |= now is None
            sequence, issued_at = io.sequences.item(column), batch.issued_at.item(column)
            if now is not None and batch.is_late:
                self._fencer.record_late_reply(sequence, is_unknown, now)
            elif is_unknown.any():
                address = io.addresses.item(column)
                if not self._fencer.add_write(sequence, address, is_unknown, issued_at, now):
                    self._listener.handle_exemption(UncheckedReason.UNFENCED_WRITE)

    def _expire_batch(self, batch: _Batch) -> None:
        del self._deadlines[batch]
        batch.is_late = True
        self._spool.record_timeouts(batch.table)
        self._track_unknown_writes(batch, np.flatnonzero(batch.table[IS_COMPLETE, :-1] == 0), None)
        self.running_count -= batch.outstanding_count
        self._overdue_count += batch.outstanding_count
        self._timeout_times[batch] = read_raw_time()
        self._publish_oldest_timeout()
        self._listener.handle_end(batch.outstanding_count, self._timeout, True)

    def _publish_oldest_timeout(self) -> None:
        self._spool.set_oldest_timeout(next(iter(self._timeout_times.values()), 0))


def _mark_partial_refusals(batch: IoBatch, indexes: Int64Array) -> None:
    """Without `atomic_refusal`, any part of a refused write of several blocks may be applied."""
    for index in indexes.tolist():
        statuses = batch.statuses[batch.offsets[index] : batch.offsets[index + 1]]
        if len(statuses) > 1:
            statuses[statuses == BlockStatus.REFUSED] = BlockStatus.UNKNOWN


def _select_invalid_reads(batch: _Batch, columns: Int64Array) -> Int64Array:
    lowest_contents = np.minimum.reduceat(batch.contents, batch.io.offsets[:-1])
    return columns.compress(lowest_contents[columns] < 0)
