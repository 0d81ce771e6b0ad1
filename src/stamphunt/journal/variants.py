"""Experiment: commit paths that are selected by environment variables."""

import asyncio
import ctypes
import mmap
import os
import threading

import numpy as np
from numba import njit, types

COMMIT = os.environ.get("JOURNAL_COMMIT", "loop")  # loop, direct, nogil, nogil-direct
BLOCKS = not os.environ.get("JOURNAL_NO_BLOCKS")
FLIGHT = os.environ.get("JOURNAL_FLIGHT", "2")  # 1, 2, 4, balanced

_read = types.ExternalFunction("read", types.intp(types.intc, types.intp, types.intp))
_write = types.ExternalFunction("write", types.intp(types.intc, types.intp, types.intp))
_pwrite = types.ExternalFunction(
    "pwrite", types.intp(types.intc, types.intp, types.intp, types.intp)
)


@njit("void(int64, int64, int64, int64[::1])", nogil=True, cache=True)
def _serve_writes(requests, replies, descriptor, state):
    address = state.ctypes.data
    while _read(requests, address, 8) == 8:
        state[4] = _pwrite(descriptor, state[1], state[2], state[3])
        _write(replies, address, 8)


class Committer:
    def __init__(self, file):
        self._is_direct = COMMIT.endswith("direct")
        flags = os.O_RDWR | os.O_DSYNC | (os.O_DIRECT if self._is_direct else 0)
        self._descriptor = os.open(f"/proc/self/fd/{file.descriptor}", flags)
        self._buffer = mmap.mmap(-1, 9 << 20)
        self._state = np.zeros(5, np.int64)
        self._state[1] = ctypes.addressof(ctypes.c_char.from_buffer(self._buffer))
        if COMMIT.startswith("nogil"):
            self._requests, self._replies = os.eventfd(0), os.eventfd(0)
            arguments = self._requests, self._replies, self._descriptor, self._state
            threading.Thread(target=_serve_writes, args=arguments, daemon=True).start()
            self._loop = asyncio.get_running_loop()
            self._loop.add_reader(self._replies, self._finish_write)

    async def commit(self, offset, data):
        self._buffer[: len(data)] = data
        size = -(-len(data) // 512) * 512 if self._is_direct else len(data)
        if COMMIT == "direct":
            return os.pwrite(self._descriptor, memoryview(self._buffer)[:size], offset)
        self._state[2:4] = size, offset
        self._future = self._loop.create_future()
        os.eventfd_write(self._requests, 1)
        await self._future
        assert self._state[4] == size
        return size

    def _finish_write(self):
        os.eventfd_read(self._replies)
        self._future.set_result(None)
