"""A scanner that reads through the store's client interface. A failed read gives UNREADABLE."""

import asyncio
import itertools
import secrets
from collections import Counter
from collections.abc import Iterator

import numpy as np

from stamphunt.audit.scanner.scan import Scan, ScanService
from stamphunt.audit.scope import Chunk
from stamphunt.audit.timeouts import get_read_timeout
from stamphunt.model.arrays import BoolArray, ByteArray, Int64Array
from stamphunt.model.content import UNREADABLE, encode_file_observation
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.stamp.kernels import identify_range
from stamphunt.targets.protocol import BlockStatus, IoBatch, Session, Target, allocate_buffer

_BUFFER_SIZE = 2 << 20
_REQUEST_SIZE = 256 << 10
_CONCURRENT_BATCHES = 3
_MAX_REQUESTS_PER_BATCH = 64
_MAX_FAILING_SECONDS = 2.0  # a store may take seconds for each error, so the scan then ends early
_MAX_HUNG_SESSIONS = 8  # each hung request may hold a thread
_FIRST_SESSION_ID = 1 << 32


def serve_readback(context: NodeContext, target: Target) -> None:
    outstanding_counts: Counter[int] = Counter()  # requests of all scans so far, by client index

    async def read_scope(scan: Scan) -> None:
        # A session per scan, so that hung requests never hold up a later one.
        session_id = _FIRST_SESSION_ID + secrets.randbits(48)
        session = await target.open_session(scan.request.source_index, session_id)
        try:
            count = outstanding_counts[scan.request.source_index]
            if count > _MAX_HUNG_SESSIONS * session.max_outstanding_requests:
                raise TimeoutError("too many of its earlier reads have not returned")
            timeout = get_read_timeout(context.spec)
            await _ClientScan(scan, session, timeout, outstanding_counts).run()
        finally:
            session.close()

    ScanService(context, read_scope)


class _ClientScan:
    def __init__(
        self, scan: Scan, session: Session, read_timeout: float, outstanding_counts: Counter[int]
    ) -> None:
        self._outstanding_counts = outstanding_counts
        self._scan = scan
        self._options = scan.request.options
        self._session = session
        self._read_timeout = read_timeout
        self._sequences = itertools.count(1)
        self._failing_seconds = 0.0

    async def run(self) -> None:
        assert self._options.may_end_early
        size = self._scan.layout.block_size
        limit = self._session.max_outstanding_requests
        batch_count = min(_CONCURRENT_BATCHES, limit)
        request_count = min(_MAX_REQUESTS_PER_BATCH, limit // batch_count)
        request_blocks = 1 if self._options.reads_single_blocks else max(1, _REQUEST_SIZE // size)
        chunks = self._scan.limit_chunks(
            chunk
            for ranges in self._scan.request.scope.iterate_ranges()
            for chunk in ranges.split(_BUFFER_SIZE // size, request_blocks, request_count)
        )
        await gather_results(self._read_chunks(chunks) for _ in range(batch_count))

    async def _read_chunks(self, chunks: Iterator[Chunk]) -> None:
        loop = asyncio.get_running_loop()
        buffer = allocate_buffer(_BUFFER_SIZE)
        for chunk in chunks:
            start_time = loop.time()
            contents = await self._read_chunk(chunk, buffer)
            self._scan.add_chunk(chunk, contents, buffer)
            if (contents == UNREADABLE).any():
                self._failing_seconds += loop.time() - start_time
                if self._failing_seconds > _MAX_FAILING_SECONDS:
                    self._scan.request_early_end()
            await asyncio.sleep(0)  # a session may complete requests without suspending

    async def _read_chunk(self, chunk: Chunk, buffer: ByteArray) -> Int64Array:
        layout = self._scan.layout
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
        is_complete = await self._submit_batch(batch)
        has_failed = (batch.statuses != BlockStatus.OK) | ~np.repeat(is_complete, counts)
        contents = np.empty(offsets[-1], np.int64)
        for index, (address, count) in enumerate(chunk):
            start, end = offsets[index : index + 2].tolist()
            data = buffer[start * layout.block_size : end * layout.block_size]
            identify_range(data, layout.block_size, layout.run_id, address, contents[start:])
            failure = UNREADABLE
            if observation := batch.file_observations.get(index):
                failure = encode_file_observation(observation)
                self._scan.file_defects[address + int(has_failed[start:end].argmax())] = failure
            contents[start : start + count][has_failed[start:end]] = failure
        return contents

    async def _submit_batch(self, batch: IoBatch) -> BoolArray:
        """Mark the requests that were completed in time, which is short after the first error."""
        is_complete = np.zeros(len(batch.addresses), np.bool_)
        completions: asyncio.Queue[Int64Array] = asyncio.Queue()
        client_index = self._scan.request.source_index

        def record_completions(indexes: Int64Array) -> None:
            self._outstanding_counts[client_index] -= len(indexes)
            completions.put_nowait(indexes.copy())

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
        return is_complete
