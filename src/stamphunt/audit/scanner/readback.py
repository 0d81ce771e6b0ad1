"""A scanner that reads through the store's client interface. A failed read gives UNREADABLE."""

import asyncio
import itertools
import secrets
from collections.abc import Iterator

import numpy as np

from stamphunt.audit.scanner.scan import Scan, ScanService
from stamphunt.audit.scope import Chunk
from stamphunt.model.arrays import Int64Array
from stamphunt.model.content import UNREADABLE
from stamphunt.runtime.context import NodeContext
from stamphunt.stamp.kernels import identify_range
from stamphunt.targets.protocol import BlockStatus, IoBatch, Session, Target, allocate_buffer

_BUFFER_SIZE = 2 << 20
_REQUEST_SIZE = 256 << 10
_CONCURRENT_BATCHES = 3
_MAX_REQUESTS_PER_BATCH = 64
_ATTEMPTS = 2
_FIRST_SESSION_ID = 1 << 32


def serve_readback(context: NodeContext, target: Target) -> None:
    async def read_scope(scan: Scan) -> None:
        # A session per scan, so that hung requests never hold up a later one.
        session_id = _FIRST_SESSION_ID + secrets.randbits(48)
        session = await target.open_session(context.index, session_id)
        try:
            await _ClientScan(scan, session).run()
        finally:
            session.close()

    ScanService(context, read_scope)


class _ClientScan:
    def __init__(self, scan: Scan, session: Session) -> None:
        self._scan = scan
        self._session = session
        self._sequences = itertools.count(1)

    async def run(self) -> None:
        size = self._scan.layout.block_size
        limit = self._session.max_outstanding_requests
        batch_count = min(_CONCURRENT_BATCHES, limit)
        request_count = min(_MAX_REQUESTS_PER_BATCH, limit // batch_count)
        chunks = self._scan.limit_chunks(
            chunk
            for ranges in self._scan.request.scope.iterate_ranges()
            for chunk in ranges.split(
                _BUFFER_SIZE // size, max(1, _REQUEST_SIZE // size), request_count
            )
        )
        async with asyncio.TaskGroup() as group:
            for _ in range(batch_count):
                group.create_task(self._read_chunks(chunks))

    async def _read_chunks(self, chunks: Iterator[Chunk]) -> None:
        layout = self._scan.layout
        buffer = allocate_buffer(_BUFFER_SIZE)
        for chunk in chunks:
            addresses, counts = np.array(chunk, np.int64).T.copy()
            offsets = np.append(0, np.cumsum(counts))
            for _ in range(_ATTEMPTS):
                batch = IoBatch(
                    addresses=addresses,
                    offsets=offsets,
                    is_write=np.zeros(len(chunk), np.bool_),
                    sequences=np.fromiter(self._sequences, np.int64, len(chunk)),
                    buffer=buffer,
                    statuses=np.zeros(offsets[-1], np.uint8),
                    served_by=np.full(len(chunk), -1, np.int64),
                )
                await self._submit_batch(batch)
                has_failed = batch.statuses != BlockStatus.OK
                if not has_failed.any():
                    break
            contents = np.empty(offsets[-1], np.int64)
            for (address, count), start in zip(chunk, offsets.tolist(), strict=False):
                data = buffer[start * layout.block_size : (start + count) * layout.block_size]
                identify_range(data, layout.block_size, layout.run_id, address, contents[start:])
            contents[has_failed] = UNREADABLE
            self._scan.add_chunk(chunk, contents, buffer)
            await asyncio.sleep(0)  # a session may complete requests without suspending

    async def _submit_batch(self, batch: IoBatch) -> None:
        is_complete = asyncio.Event()
        outstanding_count = len(batch.addresses)

        def count_completions(indexes: Int64Array) -> None:
            nonlocal outstanding_count
            outstanding_count -= len(indexes)
            if not outstanding_count:
                is_complete.set()

        self._session.submit(batch, count_completions)
        await is_complete.wait()
