"""Carries out the calls of the closing probes in `bulk-N`, and enters them in the history.

A call's begin is durable before the call, and its outcome before the reply. The outcome is
journaled however late it comes, even if the coordinator no longer waits for it. The records have
no measured times, so the log orders them. Each record is kept in a file until it is journaled,
for the next process if this one dies.
"""

import asyncio
import contextlib
import itertools
import secrets
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path

import numpy as np
from msgspec import DecodeError, Struct, msgpack

from stamphunt.clock.client import ClockClient
from stamphunt.clock.machine import NO_CLOCK
from stamphunt.journal.client import JournalClient
from stamphunt.model.content import encode_file_observation, make_stamp
from stamphunt.model.file_observation import FileObservation
from stamphunt.model.records import (
    FLAG_CALL_RETURNED,
    FLAG_HAS_PAYLOAD,
    RECORD_DTYPE,
    RecordKind,
    encode_payload,
    encode_server,
    make_control_record,
)
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.disk import replace_file
from stamphunt.runtime.writer_ids import reserve_incarnations
from stamphunt.stamp.blocks import identify_bytes
from stamphunt.targets.block_call import call_block
from stamphunt.targets.protocol import BlockStatus, Session, Target
from stamphunt.targets.short_replies import BlockRead
from stamphunt.transport.method import Method
from stamphunt.transport.task_set import TaskSet


class ClosingCall(Struct):
    client_index: int
    address: int
    is_write: bool


# The reply says whether the store served the call. The judge decides whether it did so correctly.
RUN_CLOSING_CALL: Method[ClosingCall, bool] = Method("workload.run_closing_call", ClosingCall, bool)
# After the reply, the writers of earlier calls issue nothing more, so they can be fenced. It lists
# those that still wait for a read, whose result would not be judged after their close.
STOP_CLOSING_WRITERS: Method[None, list[int]] = Method(
    "workload.stop_closing_writers", None, list[int]
)

_WRITE_OUTCOMES: dict[int, tuple[RecordKind, int]] = {
    BlockStatus.OK: (RecordKind.WRITE_ACKNOWLEDGED, 0),
    BlockStatus.REFUSED: (RecordKind.WRITE_REFUSED, 0),
}
_RECORD_SUFFIX = ".closing-record"


class _ClosingRecord(Struct, array_like=True):
    shard: int
    row: tuple[int, ...]  # of RECORD_DTYPE
    payload: bytes


class _Writer:
    def __init__(self, writer_id: int, session: Session) -> None:
        self.id = writer_id
        self.session = session
        self.slots = asyncio.Semaphore(session.max_outstanding_requests)
        self.sequences = itertools.count(1)
        self.record_counts: Counter[int] = Counter()  # by shard
        self.call_count = 0  # that have not ended
        self.is_stopped = False

    def close_if_unused(self) -> None:
        if self.is_stopped and not self.call_count:
            self.session.close()


class ClosingCallService:
    def __init__(self, context: NodeContext, target: Target) -> None:
        self._context = context
        self._layout = context.spec.layout
        self._target = target
        self._journal = JournalClient(context)
        self._clock = ClockClient(context, NO_CLOCK)
        self._tasks = TaskSet()
        # Reads have writers of their own, so that closing a hung write abandons no read.
        self._writers: dict[tuple[int, bool], _Writer] = {}
        self._readers: list[_Writer] = []  # also the stopped ones
        self._writer_locks: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._order_lock = asyncio.Lock()
        prefix = secrets.token_hex(8)
        self._file_names = (f"{prefix}-{index:012}{_RECORD_SUFFIX}" for index in itertools.count())
        paths = sorted(context.disk.directory.glob(f"*{_RECORD_SUFFIX}"))
        records = {path: path.read_bytes() for path in paths}
        self._recovery = self._tasks.start_task(self._journal_saved_records(records))
        context.network.register(
            RUN_CLOSING_CALL,
            lambda call, _: asyncio.shield(self._tasks.start_task(self._run_call(call))),
        )
        context.network.register(STOP_CLOSING_WRITERS, lambda *_: self._stop_writers())

    async def _journal_saved_records(self, records: dict[Path, bytes]) -> None:
        for path, data in records.items():
            with contextlib.suppress(DecodeError, OSError):  # a power loss may leave an empty file
                await self._append_record(msgpack.decode(data, type=_ClosingRecord))
                path.unlink()

    async def _append_record(self, record: _ClosingRecord) -> None:
        async with self._order_lock:  # a judge takes a record out of order for a loss
            position = (await self._clock.exchange_timestamps()).reference_time
            generation = make_control_record(RecordKind.GENERATION, position)
            parts = [generation, np.array([record.row], RECORD_DTYPE)]
            parts += [encode_payload(record.payload)] if record.payload else []
            commit = self._journal.append(record.shard, np.concatenate(parts, dtype=RECORD_DTYPE))
        await commit

    async def _save_and_append_record(self, record: _ClosingRecord) -> None:
        path = self._context.disk.directory / next(self._file_names)
        with contextlib.suppress(OSError):  # a full disk must not keep it from the journal
            replace_file(path, msgpack.encode(record), False)
        await self._append_record(record)
        with contextlib.suppress(OSError):
            path.unlink()

    async def _stop_writers(self) -> list[int]:
        await asyncio.shield(self._recovery)
        while self._writers:
            writer = self._writers.popitem()[1]
            writer.is_stopped = True
            writer.close_if_unused()
        return [writer.id for writer in self._readers if writer.call_count]

    async def _get_writer(self, call: ClosingCall) -> _Writer:
        context, key = self._context, (call.client_index, call.is_write)
        async with self._writer_locks[call.client_index]:
            if key not in self._writers:
                (incarnation,) = await reserve_incarnations(context, context.index, 1)
                writer_id = context.spec.make_client_writer(call.client_index, incarnation)
                session = await self._target.open_session(call.client_index, writer_id)
                self._writers[key] = _Writer(writer_id, session)
                if not call.is_write:
                    self._readers.append(self._writers[key])
            return self._writers[key]

    async def record_observation(self, address: int, observation: FileObservation) -> None:
        """Journal a reply to another call of this process, as a read with a writer of its own."""
        context = self._context
        (incarnation,) = await reserve_incarnations(context, context.index, 1)
        writer_id = context.spec.make_client_writer(context.index, incarnation)
        await self._append_observation(Counter(), make_stamp(writer_id, 1), address, observation)

    async def _append_observation(
        self, counts: Counter[int], operation: int, address: int, observation: FileObservation
    ) -> None:
        append_record = partial(self._append_event, counts, operation, address)
        await append_record(RecordKind.READ_BEGIN)
        await append_record(RecordKind.READ_RESULT, 0, encode_file_observation(observation))

    async def _append_event(
        self,
        counts: Counter[int],
        operation: int,
        address: int,
        kind: RecordKind,
        flags: int = 0,
        content: int = 0,
        payload: bytes = b"",
    ) -> None:
        counts[shard := self._layout.get_shard(address)] += 1
        flags |= FLAG_HAS_PAYLOAD if payload else 0
        row = address, content, operation, counts[shard], 1, kind, flags
        await self._save_and_append_record(_ClosingRecord(shard, row, payload))

    async def _run_call(self, call: ClosingCall) -> bool:
        writer = await self._get_writer(call)
        writer.call_count += 1
        try:
            async with writer.slots:
                return not writer.is_stopped and await self._record_call(writer, call)
        finally:
            writer.call_count -= 1
            writer.close_if_unused()

    async def _record_call(self, writer: _Writer, call: ClosingCall) -> bool:
        address, sequence = call.address, next(writer.sequences)
        operation = make_stamp(writer.id, sequence)
        failure = (
            (RecordKind.WRITE_UNKNOWN, FLAG_CALL_RETURNED)
            if call.is_write
            else (RecordKind.READ_FAILED, 0)
        )
        has_result = False

        async def append_record(
            kind: RecordKind, flags: int = 0, content: int = 0, payload: bytes = b""
        ) -> None:
            counts = writer.record_counts
            await self._append_event(counts, operation, address, kind, flags, content, payload)

        async def record_piece(read: BlockRead) -> None:
            """End the open read with `read`, and begin another one if a call will follow."""
            nonlocal operation, has_result
            await append_record(RecordKind.READ_RESULT, 0, read.content, read.payload)
            if not (has_result := read.end == self._layout.block_size):
                operation = make_stamp(writer.id, next(writer.sequences))
                await append_record(RecordKind.READ_BEGIN)

        await append_record(RecordKind.WRITE_INTENT if call.is_write else RecordKind.READ_BEGIN)
        if writer.is_stopped:
            await append_record(*failure)
            return False
        stamp = operation if call.is_write else None
        session = writer.session
        batch = await call_block(session, self._layout, address, sequence, stamp, record_piece)
        status, server_flags = batch.statuses.item(0), encode_server(batch.served_by.item(0))
        observation = batch.file_observations.get(0)
        if call.is_write:
            await append_record(*_WRITE_OUTCOMES.get(status, failure))
        elif has_result:
            status = BlockStatus.OK
        elif status == BlockStatus.OK:
            data = batch.buffer.tobytes()
            content = identify_bytes(self._layout, address, data)
            payload = data if content < 0 else b""
            await append_record(RecordKind.READ_RESULT, server_flags, content, payload)
        elif observation:
            await append_record(RecordKind.READ_RESULT, 0, encode_file_observation(observation))
            return True
        else:
            await append_record(*failure)
        if observation:
            operation = make_stamp(writer.id, next(writer.sequences))
            await self._append_observation(writer.record_counts, operation, address, observation)
        return status == BlockStatus.OK
