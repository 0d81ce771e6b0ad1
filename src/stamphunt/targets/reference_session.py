"""A session of the reference store."""

import asyncio
import itertools
import math
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass

import numpy as np
from msgspec import Struct

from stamphunt.filestore.client import GatewayClient
from stamphunt.filestore.messages import Kind, Result, Status, StoreOperation
from stamphunt.filestore.topology import GroupTopology
from stamphunt.model.arrays import Int64Array
from stamphunt.targets.protocol import BlockStatus, IoBatch
from stamphunt.transport.network import Network

_FENCE_TIMEOUT_SECONDS = 10.0
_BLOCK_STATUSES = {
    Status.UNKNOWN: BlockStatus.UNKNOWN.value,
    Status.OK: BlockStatus.OK.value,
    Status.REFUSED: BlockStatus.REFUSED.value,
}


@dataclass(slots=True, eq=False)
class _Submission:
    batch: IoBatch
    buffer: memoryview
    offsets: list[int]
    on_complete: Callable[[Int64Array], None]
    piece_counts: list[int]  # per request: its operations without a result


class _RequestPiece(Struct, gc=False):
    """The part of a request that one operation covers."""

    submission: _Submission
    request_index: int
    group_index: int
    start: int  # its first block in the batch
    block_count: int


class ReferenceSession:
    max_outstanding_requests = 4096

    def __init__(
        self,
        network: Network,
        topology: GroupTopology,
        host_index: int,
        session_id: int,
        timeout: float,
    ) -> None:
        """An overloaded gateway fails the requests that it cannot answer within `timeout`."""
        self._timeout = timeout
        self._topology = topology
        self._block_size = topology.layout.block_size
        self.session_id = session_id
        self._client = GatewayClient(network, host_index, self._apply_results)
        self._ids = itertools.count()
        self._pieces: dict[int, _RequestPiece] = {}  # by operation ID
        # By group index: the latest `committed_at`, minus the local time of its arrival.
        self._clock_offsets: dict[int, float] = {}
        self._fences: dict[int, asyncio.Future[bool]] = {}

    async def connect(self) -> None:
        await self._client.connect()

    def submit(self, batch: IoBatch, on_complete: Callable[[Int64Array], None]) -> None:
        topology, size = self._topology, self._block_size
        offsets = batch.offsets.tolist()
        piece_counts = [0] * len(batch.addresses)
        submission = _Submission(batch, batch.buffer.data, offsets, on_complete, piece_counts)
        requests = zip(
            batch.addresses.tolist(), batch.is_write.tolist(), batch.sequences.tolist(), strict=True
        )
        operations = []
        now = time.monotonic()
        for index, (first_address, is_write, sequence) in enumerate(requests):
            start = offsets[index]
            for address, count in topology.split_extent(first_address, offsets[index + 1] - start):
                group_index = topology.get_group_index(address)
                operation = StoreOperation(
                    next(self._ids),
                    group_index,
                    Kind.WRITE if is_write else Kind.READ,
                    address,
                    count,
                    self.session_id,
                    sequence,
                    now + self._timeout,
                    now + self._clock_offsets.get(group_index, math.inf),
                )
                if is_write:
                    operation.data = bytes(submission.buffer[start * size : (start + count) * size])
                operations.append(operation)
                self._pieces[operation.id] = _RequestPiece(
                    submission, index, group_index, start, count
                )
                piece_counts[index] += 1
                start += count
        self._client.submit(operations)

    async def fence_write(self, address: int, block_count: int, sequence: int) -> bool:
        pieces = self._topology.split_extent(address, block_count)
        group_indexes = {self._topology.get_group_index(address) for address, _ in pieces}
        return await self.fence_groups(group_indexes, self.session_id, sequence)

    async def fence_groups(
        self, group_indexes: Iterable[int], session_id: int, sequence: int
    ) -> bool:
        """Return whether the groups now reject the session's writes up to `sequence`."""
        loop = asyncio.get_running_loop()
        operations = [
            StoreOperation(next(self._ids), group_index, Kind.FENCE, 0, 0, session_id, sequence)
            for group_index in group_indexes
        ]
        futures = {operation.id: loop.create_future() for operation in operations}
        self._fences |= futures
        self._client.submit(operations)
        await asyncio.wait(futures.values(), timeout=_FENCE_TIMEOUT_SECONDS)
        return all(future.done() and future.result() for future in futures.values())

    def close(self) -> None:
        self._client.close()

    def _apply_results(self, results: list[Result]) -> None:
        completed: dict[_Submission, list[int]] = {}
        now = time.monotonic()
        for result in results:
            piece = self._pieces.pop(result.id, None)
            if piece is None:
                self._fences.pop(result.id).set_result(result.status is Status.OK)
                continue
            if result.committed_at is not None:
                self._clock_offsets[piece.group_index] = result.committed_at - now
            submission, index = piece.submission, piece.request_index
            start, count = piece.start, piece.block_count
            submission.batch.statuses[start : start + count] = _BLOCK_STATUSES[result.status]
            if result.data:
                offset = start * self._block_size
                submission.buffer[offset : offset + len(result.data)] = result.data
                # A request that spans chunks may have several servers, so it names none.
                if count == submission.offsets[index + 1] - submission.offsets[index]:
                    submission.batch.served_by[index] = result.server_index
            submission.piece_counts[index] -= 1
            if not submission.piece_counts[index]:
                completed.setdefault(submission, []).append(index)
        for submission, indexes in completed.items():
            submission.on_complete(np.array(indexes, np.int64))
