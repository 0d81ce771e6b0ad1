"""The life cycle of a client's requests: begin record, call, timeout, outcome record."""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from stamphunt.model.arrays import ByteArray, Int64Array, RecordArray
from stamphunt.model.content import SEQUENCE_MASK
from stamphunt.model.records import FLAG_HAS_PAYLOAD, RecordKind, encode_payload
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import MIB
from stamphunt.targets.protocol import BlockStatus, IoBatch, Session
from stamphunt.workload.buffers import BufferPool
from stamphunt.workload.fences import WriteFencer
from stamphunt.workload.outbox import Outbox
from stamphunt.workload.planner.planner import Plan
from stamphunt.workload.record_kernels import append_outcomes, fill_writes
from stamphunt.workload.requests import (
    ADDRESS,
    ANY_ADDRESS,
    IS_COMPLETE,
    KIND,
    OFFSET,
    READ,
    READ_BEFORE_WRITE,
    SCHEDULED_MICROSECONDS,
    SEQUENCE,
    SERVED_BY,
    WRITE,
    FollowUpQueue,
)

_MAX_REMEMBERED_PAYLOADS = 4096
# Under `regular`, the first reads of some bytes may be excused by a running write. The judge needs
# the bytes again for the read that has no excuse.
_REGULAR_PAYLOAD_REPEATS = 4


@dataclass(slots=True)
class _Batch:
    plan: Plan
    submission_number: int
    outstanding_count: int
    is_late: bool = False
    timer: asyncio.TimerHandle | None = None
    issued_at: float = field(init=False)
    buffer: ByteArray = field(init=False)
    statuses: ByteArray = field(init=False)


class OperationTracker:
    """Invariant: a request reaches the session only after its begin record was confirmed."""

    def __init__(
        self,
        spec: RunSpec,
        session: Session,
        outbox: Outbox,
        fencer: WriteFencer,
        follow_ups: FollowUpQueue,
        on_end: Callable[[int, float], None],
        on_error: Callable[[Exception], None],
    ) -> None:
        """`on_end(request_count, seconds)` reports replies and timeouts; late replies count 0."""
        self._block_size = spec.layout.block_size
        self._timeout = spec.scenario.workload.operation_timeout
        self._is_regular = spec.contract.consistency == "regular"
        self._session = session
        self._outbox = outbox
        self._fencer = fencer
        self._follow_ups = follow_ups
        self._on_end = on_end
        self._on_error = on_error
        self._loop = asyncio.get_running_loop()
        self._pool = BufferPool(max_free_bytes=max(2 * MIB, 16 * self._block_size))
        self._waiting_batches: deque[_Batch] = deque()
        self._payload_counts: dict[tuple[int, int], int] = {}
        self.waiting_count = 0  # requests whose begin record is not confirmed
        self.running_count = 0  # calls within their timeout
        self.late_count = 0  # calls past their timeout
        self.reserved_blocks = 0  # a batch keeps its whole buffer until its last call returns

    def begin_requests(self, plan: Plan) -> None:
        number = self._outbox.add_begins(plan.table, plan.request_count, plan.block_count)
        self._waiting_batches.append(_Batch(plan, number, plan.request_count))
        self.waiting_count += plan.request_count
        self.reserved_blocks += plan.block_count

    def issue_confirmed_requests(self) -> None:
        batches = self._waiting_batches
        while batches and batches[0].submission_number <= self._outbox.confirmed_number:
            self._issue_batch(batches.popleft())
            if batches:
                self._outbox.flush()

    def _issue_batch(self, batch: _Batch) -> None:
        table, count, block_count = batch.plan[:3]
        size = block_count * self._block_size
        batch.buffer = self._pool.acquire(size)
        batch.statuses = np.zeros(block_count, np.uint8)
        fill_writes(self._outbox.writer_state, table, count, batch.buffer)
        self.waiting_count -= count
        self.running_count += count
        io_batch = IoBatch(
            addresses=table[ADDRESS, :count],
            offsets=table[OFFSET, : count + 1],
            is_write=table[KIND, :count] == WRITE,
            sequences=table[SEQUENCE, :count],
            buffer=batch.buffer[:size],
            statuses=batch.statuses,
            served_by=table[SERVED_BY, :count],
        )
        batch.issued_at = time.monotonic()
        self._session.submit(io_batch, partial(self._handle_completion, batch))
        if batch.outstanding_count:
            batch.timer = self._loop.call_later(self._timeout, self._expire_batch, batch)

    def _handle_completion(self, batch: _Batch, indexes: Int64Array) -> None:
        try:
            if len(indexes):
                self._complete_requests(batch, np.ascontiguousarray(indexes, np.int64))
        except Exception as error:  # the session must not swallow it: records may be missing
            self._on_error(error)

    def _complete_requests(self, batch: _Batch, indexes: Int64Array) -> None:
        now = time.monotonic()
        outbox, follow_ups = self._outbox, self._follow_ups
        records = outbox.get_scratch(batch.plan.block_count)
        follow_ups.reserve(len(indexes))
        record_count, follow_ups.count, invalid_count, unknown_count = append_outcomes(
            outbox.writer_state,
            records,
            batch.plan.table,
            indexes,
            batch.buffer,
            batch.statuses,
            batch.is_late,
            int(now * 1e6),
            follow_ups.rows,
            follow_ups.count,
        )
        start = self._add_payloads(batch, records[:record_count]) if invalid_count else 0
        if start < record_count:
            submission = outbox.add_scratch(start, record_count)
            submission.has_outcomes = True
            submission.created_at = min(submission.created_at, now)
        if unknown_count or batch.is_late:
            self._track_unknown_writes(batch, indexes)
        batch.outstanding_count -= len(indexes)
        if not batch.outstanding_count:
            if batch.timer:
                batch.timer.cancel()
            self._pool.release(batch.buffer)
            self.reserved_blocks -= batch.plan.block_count
        if batch.is_late:
            self.late_count -= len(indexes)
            self._on_end(0, now - batch.issued_at)
        else:
            self.running_count -= len(indexes)
            self._on_end(len(indexes), now - batch.issued_at)

    def _add_payloads(self, batch: _Batch, records: RecordArray) -> int:
        """Add the records up to the last one that gets a payload. Return how many those are."""
        table = batch.plan.table
        start = 0
        for record_index in np.flatnonzero(records["content"] < 0).tolist():
            address, content, operation = records[record_index].item()[:3]
            if not self._count_payload(address, content):
                continue
            index = (operation & SEQUENCE_MASK) - table[SEQUENCE, 0]
            offset = (table[OFFSET, index] + address - table[ADDRESS, index]) * self._block_size
            data = batch.buffer[offset : offset + self._block_size].tobytes()
            records["flags"][record_index] |= FLAG_HAS_PAYLOAD
            self._outbox.add_scratch(start, record_index + 1, encode_payload(data).tobytes())
            start = record_index + 1
            if self._is_regular:
                self._follow_ups.append(READ, address, 1)
        return start

    def _count_payload(self, address: int, content: int) -> bool:
        """Return whether the journal still needs these bytes from this client."""
        counts = self._payload_counts
        count = counts[address, content] = counts.pop((address, content), 0) + 1
        if len(counts) > _MAX_REMEMBERED_PAYLOADS:
            del counts[next(iter(counts))]
        return count <= (_REGULAR_PAYLOAD_REPEATS if self._is_regular else 1)

    def _track_unknown_writes(self, batch: _Batch, indexes: Int64Array) -> None:
        table = batch.plan.table
        is_unknown = (batch.statuses != BlockStatus.OK) & (batch.statuses != BlockStatus.REFUSED)
        for index in indexes[table[KIND, indexes] == WRITE].tolist():
            sequence = int(table[SEQUENCE, index])
            blocks = is_unknown[table[OFFSET, index] : table[OFFSET, index + 1]].copy()
            if batch.is_late:
                self._fencer.record_late_reply(sequence, blocks)
            elif blocks.any():
                address = int(table[ADDRESS, index])
                self._fencer.add_write(sequence, address, blocks, has_returned=True)

    def _expire_batch(self, batch: _Batch) -> None:
        batch.is_late = True
        table = batch.plan.table
        for index in np.flatnonzero(table[IS_COMPLETE, : batch.plan.request_count] == 0).tolist():
            request = table[:, index].tolist()
            address, sequence = request[ADDRESS], request[SEQUENCE]
            block_count = int(table[OFFSET, index + 1]) - request[OFFSET]
            if request[KIND] == WRITE:
                self._outbox.add_range(RecordKind.WRITE_UNKNOWN, address, block_count, sequence)
                is_unknown = np.ones(block_count, np.bool_)
                self._fencer.add_write(sequence, address, is_unknown, has_returned=False)
            else:
                self._outbox.add_range(RecordKind.READ_ABANDONED, address, block_count, sequence)
            if request[KIND] == READ_BEFORE_WRITE:
                self._follow_ups.append(WRITE, ANY_ADDRESS, 0, request[SCHEDULED_MICROSECONDS])
        self.running_count -= batch.outstanding_count
        self.late_count += batch.outstanding_count
        self._on_end(batch.outstanding_count, self._timeout)
