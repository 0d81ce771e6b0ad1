"""A scanner's side of the spot checks: reads a few replica blocks through the page cache.

A direct read would write dirty pages back first, and so hide a store's missing fsync.
"""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property

import numpy as np

from stamphunt.model.layout import split_address
from stamphunt.runtime.context import NodeContext
from stamphunt.stamp.kernels import identify_range
from stamphunt.targets.protocol import (
    CachedReplicaReader,
    ReplicaReader,
    ReplicaUnavailableError,
    Target,
)
from stamphunt.transport.connection import Connection
from stamphunt.transport.method import Method

_MAX_QUEUED_READS = 64

BlockRange = tuple[int, int]  # an address and a block count

# The content IDs of each range: none for one that cannot be read. Overload empties the reply.
READ_CACHED: Method[list[BlockRange], list[list[int]]] = Method(
    "target.read_cached", list[BlockRange], list[list[int]]
)


class SpotReader:
    def __init__(self, context: NodeContext, target: Target) -> None:
        self._context = context
        self._target = target
        self._executor = ThreadPoolExecutor(1, "spot-reader")
        self._queued_count = 0
        context.network.register(READ_CACHED, self._handle_read)

    @cached_property
    def _reader(self) -> ReplicaReader:
        return self._target.open_replica(self._context.index)

    def _handle_read(
        self, ranges: list[BlockRange], _: Connection
    ) -> list[list[int]] | asyncio.Future[list[list[int]]]:
        if self._queued_count >= _MAX_QUEUED_READS:
            return []
        self._queued_count += 1
        future = asyncio.get_running_loop().run_in_executor(
            self._executor, lambda: [self._read_contents(*block_range) for block_range in ranges]
        )
        future.add_done_callback(self._end_read)
        return future

    def _end_read(self, _: object) -> None:
        self._queued_count -= 1

    def _read_contents(self, address: int, block_count: int) -> list[int]:
        layout = self._context.spec.layout
        file_index, block = split_address(address)
        size = block_count * layout.block_size
        data = b""
        with contextlib.suppress(OSError, ReplicaUnavailableError):
            if isinstance(reader := self._reader, CachedReplicaReader):
                path = layout.get_path(file_index)
                data = reader.read_cached(path, block * layout.block_size, size)
        if len(data) < size:
            return []
        contents = np.empty(block_count, np.int64)
        buffer = np.frombuffer(bytearray(data), np.uint8)
        identify_range(buffer, layout.block_size, layout.run_id, address, contents)
        return list(contents.tolist())
