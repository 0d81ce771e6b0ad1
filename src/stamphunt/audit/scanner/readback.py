"""A scanner that reads through the store's client interface. A failed read gives UNREADABLE."""

import asyncio
import itertools
import secrets
from collections import Counter
from collections.abc import Iterator

import numpy as np

from stamphunt.audit.scanner.late_reads import LateRead, LateReadSpool
from stamphunt.audit.scanner.scan import Scan, ScanService
from stamphunt.audit.scope import Chunk
from stamphunt.audit.timeouts import get_final_timeout, get_read_timeout
from stamphunt.clock.client import ClockClient
from stamphunt.clock.machine import NO_CLOCK
from stamphunt.model.arrays import ByteArray, Int64Array
from stamphunt.model.content import UNREADABLE, encode_file_observation
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.exemptions import count_exemption
from stamphunt.runtime.tasks import gather_results
from stamphunt.stamp.kernels import identify_range
from stamphunt.targets.draining_session import DrainingSession
from stamphunt.targets.protocol import (
    BlockStatus,
    IoBatch,
    Session,
    ShortReply,
    Target,
    allocate_buffer,
)
from stamphunt.targets.short_replies import identify_reply

_BUFFER_SIZE = 2 << 20
_REQUEST_SIZE = 256 << 10
_CONCURRENT_BATCHES = 3
_MAX_REQUESTS_PER_BATCH = 64
_MAX_FAILING_SECONDS = 2.0  # a store may take seconds for each error, so the scan then ends early
_MAX_HUNG_SESSIONS = 8  # each hung request may hold a thread
_FIRST_SESSION_ID = 1 << 32
_MAX_SPOOLED_INVALID_BYTES = 16 << 20  # per scan


def serve_readback(context: NodeContext, target: Target) -> None:
    outstanding_counts: Counter[int] = Counter()  # requests of all scans so far, by client index
    late_reads = LateReadSpool(context)
    clock = ClockClient(context, NO_CLOCK)

    async def read_scope(scan: Scan) -> None:
        position = (await clock.exchange_timestamps()).reference_time

        # A session per scan, so that hung requests never hold up a later one.
        session_id = _FIRST_SESSION_ID + secrets.randbits(48)
        session = DrainingSession(await target.open_session(scan.request.source_index, session_id))
        try:
            timeout = get_read_timeout(context.spec)
            await _ClientScan(
                context, scan, session, timeout, outstanding_counts, late_reads, position
            ).run()
        finally:
            session.close()

    ScanService(context, read_scope)


class _ClientScan:
    def __init__(
        self,
        context: NodeContext,
        scan: Scan,
        session: Session,
        read_timeout: float,
        outstanding_counts: Counter[int],
        spool: LateReadSpool,
        start_position: int,
    ) -> None:
        self._context = context
        self._spool = spool
        self._start_position = start_position
        self._attempt_id = spool.begin_attempt(scan.request.options.scan_id)
        self._late_attempt_id = spool.begin_attempt("")  # for the replies that the result lacks
        self._outstanding_counts = outstanding_counts
        self._scan = scan
        self._options = scan.request.options
        self._session = session
        self._read_timeout = read_timeout
        self._sequences = itertools.count(1)
        self._failing_seconds = 0.0
        self._has_submitted = False
        self._free_invalid_count = _MAX_SPOOLED_INVALID_BYTES // scan.layout.block_size

    async def run(self) -> None:
        assert self._options.may_end_early
        size = self._scan.layout.block_size
        limit = self._session.max_outstanding_requests
        batch_count = min(_CONCURRENT_BATCHES, limit)
        request_count = min(_MAX_REQUESTS_PER_BATCH, limit // batch_count)
        request_blocks = 1 if self._options.reads_single_blocks else max(1, _REQUEST_SIZE // size)
        chunk_blocks = self._scan.limit_chunk_size(_BUFFER_SIZE) // size
        chunks = self._scan.limit_chunks(
            chunk
            for ranges in self._scan.request.scope.iterate_ranges()
            for chunk in ranges.split(chunk_blocks, request_blocks, request_count)
        )
        await gather_results(self._read_chunks(chunks) for _ in range(batch_count))

    async def _read_chunks(self, chunks: Iterator[Chunk]) -> None:
        loop = asyncio.get_running_loop()
        buffer = allocate_buffer(_BUFFER_SIZE)
        for chunk in chunks:
            if delay := self._scan.reserve_read_time(chunk):
                await asyncio.sleep(delay)
            start_time = loop.time()
            contents = await self._read_chunk(chunk, buffer)
            self._scan.add_chunk(chunk, contents, buffer)
            if (contents == UNREADABLE).any():
                self._failing_seconds += loop.time() - start_time
                if self._failing_seconds > _MAX_FAILING_SECONDS:
                    self._scan.request_early_end()
            await asyncio.sleep(0)  # a session may complete requests without suspending

    async def _read_chunk(self, chunk: Chunk, buffer: ByteArray) -> Int64Array:
        addresses, counts = np.array(chunk, np.int64).T.copy()
        offsets = np.append(0, np.cumsum(counts))
        batch = IoBatch(
            addresses=addresses,
            offsets=offsets,
            is_write=np.zeros(len(chunk), np.bool_),
            sequences=np.fromiter(self._sequences, np.int64, len(chunk)),
            buffer=buffer,
            statuses=np.zeros(offsets[-1], np.uint8),
            served_by=np.full(len(chunk), -1, np.int64),
            checks_file_sizes=self._options.checks_file_sizes,
        )
        contents = np.full(offsets[-1], UNREADABLE, np.int64)
        await self._submit_batch(batch, contents)
        return contents

    async def _submit_batch(self, batch: IoBatch, contents: Int64Array) -> None:
        """Set the `contents` of the requests that complete in time, which an error shortens."""
        is_complete, has_returned = np.zeros((2, len(batch.addresses)), np.bool_)
        completions: asyncio.Queue[Int64Array] = asyncio.Queue()
        client_index, is_waiting = self._scan.request.source_index, True
        short_replies: dict[int, list[ShortReply]] = {}  # by request, until the result covers them

        async def record_short_reply(reply: ShortReply) -> None:
            if is_waiting:
                short_replies.setdefault(reply.request_index, []).append(reply)
            self._spool_short_reply(
                self._attempt_id if is_waiting else self._late_attempt_id, reply
            )

        def record_completions(indexes: Int64Array) -> None:
            self._outstanding_counts[client_index] -= len(indexes)
            has_returned[indexes] = True
            for index in indexes.tolist():
                found = contents[batch.offsets[index] : batch.offsets[index + 1]]
                read = self._identify_reply(batch, index, found if is_waiting else found.copy())
                attempt_id = self._attempt_id if is_waiting else self._late_attempt_id
                self._spool.add_read(attempt_id, read)
                for reply in short_replies.pop(index, ()):
                    if not self._is_in_result(batch, reply):
                        self._spool_short_reply(self._late_attempt_id, reply)
                if is_waiting:
                    self._scan.file_defects |= read.file_defects
            while batch.exemptions:
                count_exemption(self._context, batch.exemptions.pop())
            completions.put_nowait(indexes.copy())

        # No await separates this check from the submission, so concurrent scans count each other.
        limit = _MAX_HUNG_SESSIONS * self._session.max_outstanding_requests
        if not self._has_submitted and self._outstanding_counts[client_index] > limit:
            raise TimeoutError("too many of its earlier reads have not returned")
        self._has_submitted, batch.on_short_reply = True, record_short_reply
        self._session.submit(batch, record_completions)
        self._outstanding_counts[client_index] += len(batch.addresses)
        loop = asyncio.get_running_loop()
        deadline = loop.time() + self._read_timeout
        try:
            async with asyncio.timeout_at(deadline) as timeout:
                while not is_complete.all():
                    is_complete[indexes := await completions.get()] = True
                    if (batch.statuses[batch.offsets[indexes + 1] - 1] != BlockStatus.OK).any():
                        deadline = min(deadline, loop.time() + _MAX_FAILING_SECONDS)
                        timeout.reschedule(deadline)
        except TimeoutError:
            self._scan.request_early_end()  # the session still owns a part of the buffer
        finally:
            is_waiting = False
            while short_replies:
                for reply in short_replies.popitem()[1]:
                    self._spool_short_reply(self._late_attempt_id, reply)
            if not has_returned.all():
                self._spool.expect_replies(has_returned, get_final_timeout(self._context.spec))

    def _is_in_result(self, batch: IoBatch, reply: ShortReply) -> bool:
        """A joined block is judged as it is: only an open or unknown write excuses a mix."""
        size, index = self._scan.layout.block_size, reply.request_index
        first = batch.offsets.item(index) + reply.address - batch.addresses.item(index)
        start = first * size + reply.start
        end = start + len(reply.data)
        is_returned = batch.statuses[(end - 1) // size] == BlockStatus.OK
        return bool(is_returned) and batch.buffer[start:end].tobytes() == reply.data

    def _spool_short_reply(self, attempt_id: str, reply: ShortReply) -> None:
        reads = identify_reply(self._scan.layout, reply)
        late_read = LateRead(
            self._scan.request.source_index,
            self._start_position,
            np.array([read.address for read in reads], np.int64),
            np.array([read.content for read in reads], np.int64),
            {read.address: read.payload for read in reads if read.payload},
            {},
        )
        self._spool.add_read(attempt_id, late_read)

    def _identify_reply(self, batch: IoBatch, index: int, contents: Int64Array) -> LateRead:
        """Set `contents` to the content IDs of request `index`."""
        layout, address = self._scan.layout, batch.addresses.item(index)
        start, end = batch.offsets[index : index + 2].tolist()
        data = batch.buffer[start * layout.block_size : end * layout.block_size]
        identify_range(data, layout.block_size, layout.run_id, address, contents)
        has_failed, failure, defects = batch.statuses[start:end] != BlockStatus.OK, UNREADABLE, {}
        if observation := batch.file_observations.get(index):
            failure = encode_file_observation(observation)
            defects[address + int(has_failed.argmax())] = failure
        contents[has_failed] = failure
        offsets, blocks = np.flatnonzero(~has_failed), data.reshape(end - start, -1)
        invalid = offsets[contents[offsets] < 0][: self._free_invalid_count].tolist()
        self._free_invalid_count -= len(invalid)
        return LateRead(
            self._scan.request.source_index,
            self._start_position,
            address + offsets,
            contents[offsets],
            {address + offset: blocks[offset].tobytes() for offset in invalid},
            defects,
        )
