"""The requests that wait for a primary's next round."""

import asyncio
import time
from collections import deque
from typing import NamedTuple

from msgspec import Struct

from stamphunt.filestore.messages import (
    MAX_PAYLOAD_BYTES,
    MAX_READ_BYTES,
    Kind,
    Result,
    Status,
    StoreOperation,
)


class QueuedOperation(Struct, gc=False):
    operation: StoreOperation
    result: Result  # at any moment, what is true if the epoch ends
    arrived_at: float


class _QueuedRequest(NamedTuple):
    operations: list[StoreOperation]
    results: list[Result]
    reply: asyncio.Future[list[Result]]
    arrived_at: float


def create_retry_results(operations: list[StoreOperation], server_index: int) -> list[Result]:
    return [Result(operation.id, Status.RETRY, server_index) for operation in operations]


class RequestQueue:
    def __init__(self, server_index: int, block_size: int) -> None:
        self._server_index = server_index
        self._block_size = block_size
        self._waiting: deque[_QueuedRequest] = deque()
        self._taken: list[_QueuedRequest] = []

    def __bool__(self) -> bool:
        return bool(self._waiting)

    def add_request(self, operations: list[StoreOperation]) -> asyncio.Future[list[Result]]:
        reply: asyncio.Future[list[Result]] = asyncio.get_running_loop().create_future()
        results = create_retry_results(operations, self._server_index)
        self._waiting.append(_QueuedRequest(operations, results, reply, time.monotonic()))
        return reply

    def take_operations(self) -> list[list[QueuedOperation]]:
        """Take whole requests up to the size limits. Return their operations, indexed by Kind."""
        operations: list[list[QueuedOperation]] = [[] for _ in range(len(Kind))]
        read_bytes = written_bytes = 0
        while self._waiting:
            request = self._waiting[0]
            for operation in request.operations:
                written_bytes += len(operation.data)
                if operation.kind is not Kind.WRITE:
                    read_bytes += operation.block_count * self._block_size
            is_full = written_bytes > MAX_PAYLOAD_BYTES or read_bytes > MAX_READ_BYTES
            if is_full and self._taken:
                break
            self._taken.append(self._waiting.popleft())
            for operation, result in zip(request.operations, request.results, strict=True):
                queued = QueuedOperation(operation, result, request.arrived_at)
                operations[operation.kind].append(queued)
        return operations

    def reply_to_taken(self) -> None:
        for request in self._taken:
            if not request.reply.done():
                request.reply.set_result(request.results)
        self._taken.clear()

    def reply_to_all(self) -> None:
        self._taken += self._waiting
        self._waiting.clear()
        self.reply_to_taken()
