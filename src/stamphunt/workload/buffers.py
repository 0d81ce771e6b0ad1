"""A pool of page-aligned I/O buffers."""

import mmap
from collections import defaultdict

from stamphunt.model.arrays import ByteArray
from stamphunt.targets.protocol import allocate_buffer


class BufferPool:
    """Sizes are powers of two. Released buffers beyond `max_free_bytes` are unmapped."""

    def __init__(self, max_free_bytes: int) -> None:
        self._max_free_bytes = max_free_bytes
        self._free_buffers: defaultdict[int, list[ByteArray]] = defaultdict(list)
        self.free_bytes = 0

    def acquire(self, min_size: int) -> ByteArray:
        size = max(1 << (min_size - 1).bit_length(), mmap.PAGESIZE)
        if buffers := self._free_buffers[size]:
            self.free_bytes -= size
            return buffers.pop()
        return allocate_buffer(size)

    def release(self, buffer: ByteArray) -> None:
        # Evicting other sizes first keeps the pool matched to the current load.
        for size, buffers in self._free_buffers.items():
            while buffers and self.free_bytes + len(buffer) > self._max_free_bytes:
                buffers.pop()
                self.free_bytes -= size
        self._free_buffers[len(buffer)].append(buffer)
        self.free_bytes += len(buffer)
