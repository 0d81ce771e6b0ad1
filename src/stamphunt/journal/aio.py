"""Experiment: durable writes through Linux AIO, x86-64 only."""

import asyncio
import ctypes
import mmap
import os
import struct

_SYSCALL = ctypes.PyDLL(None, use_errno=True).syscall
_SYSCALL.argtypes = [ctypes.c_long] * 6
_IOCB = struct.Struct("<QIIHhIQQqQII")


class AioFile:
    def __init__(self, descriptor, is_direct, size):
        self._is_direct = is_direct
        if is_direct:
            descriptor = os.open(f"/proc/self/fd/{descriptor}", os.O_RDWR | os.O_DIRECT)
        self._descriptor = descriptor
        self._memory = mmap.mmap(-1, size + 8192)
        self._address = ctypes.addressof(ctypes.c_char.from_buffer(self._memory))
        assert _SYSCALL(206, 1, self._address + 128, 0, 0, 0) == 0
        (self._context,) = struct.unpack_from("q", self._memory, 128)
        struct.pack_into("Q", self._memory, 128, self._address)
        self._event = os.eventfd(0, os.EFD_NONBLOCK)
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._event, self._finish)
        self._end = 0

    def commit(self, offset, data):
        memory = self._memory
        if self._is_direct:
            kept = offset % 512
            memory.move(4096, 4096 + self._end - self._end % 512, kept)
            self._end = kept + len(data)
            memory[4096 + kept : 4096 + self._end] = data
            self._size = -(-self._end // 512) * 512
            fields = 2, 1, 0, self._descriptor, self._address + 4096, self._size, offset - kept
        else:
            assert os.pwrite(self._descriptor, data, offset) == len(data)
            self._size = 0
            fields = 0, 3, 0, self._descriptor, 0, 0, 0
        _IOCB.pack_into(memory, 0, 0, 0, *fields, 0, 1, self._event)
        assert _SYSCALL(209, self._context, 1, self._address + 128, 0, 0) == 1
        self._future = self._loop.create_future()
        return self._future

    def _finish(self):
        os.eventfd_read(self._event)
        assert _SYSCALL(208, self._context, 1, 1, self._address + 256, 0) == 1
        assert struct.unpack_from("q", self._memory, 272)[0] == self._size
        self._future.set_result(None)
