"""Scripted files on a mounted store: buffered system calls, on a pool of threads."""

import contextlib
import errno
import os
from pathlib import Path

from stamphunt.runtime.call_pool import CallPool
from stamphunt.runtime.disk import punch_hole, sync_directory
from stamphunt.targets.mount_point import MountPoint

_MAX_THREAD_COUNT = 256  # threads start on demand, and a call to a hung mount keeps its thread


class PosixFileSession:
    def __init__(self, root: Path) -> None:
        self._root = root
        self._mount = MountPoint(root)
        self._pool = CallPool(_MAX_THREAD_COUNT)

    async def create_file(self, path: str) -> "PosixFile":
        flags = os.O_RDWR | os.O_CREAT | os.O_EXCL
        descriptor = await self._pool.run_call(lambda: os.open(self._root / path, flags, 0o644))
        return PosixFile(self._pool, descriptor)

    async def open_file(self, path: str) -> "PosixFile":
        return PosixFile(
            self._pool, await self._pool.run_call(lambda: self._mount.open_file(path, os.O_RDWR))
        )

    async def read_file(self, path: str, offset: int, length: int) -> bytes:
        def open_and_read() -> bytes:
            descriptor = self._mount.open_file(path, os.O_RDONLY)
            try:
                return _read_range(descriptor, offset, length)
            finally:
                _close_file(descriptor)

        return await self._pool.run_call(open_and_read)

    async def get_size(self, path: str) -> int:
        return await self._pool.run_call(lambda: self._mount.get_size(path))

    async def list_directory(self, path: str) -> list[str]:
        def open_and_list() -> list[str]:
            descriptor = self._mount.open_file(path, os.O_RDONLY | os.O_DIRECTORY)
            try:
                return os.listdir(descriptor)
            finally:
                _close_file(descriptor)

        return await self._pool.run_call(open_and_list)

    async def rename(self, path: str, new_path: str) -> None:
        await self._pool.run_call(lambda: os.rename(self._root / path, self._root / new_path))

    async def unlink(self, path: str) -> None:
        await self._pool.run_call((self._root / path).unlink)

    async def make_directory(self, path: str) -> None:
        await self._pool.run_call((self._root / path).mkdir)

    async def remove_directory(self, path: str) -> None:
        await self._pool.run_call((self._root / path).rmdir)

    async def sync_directory(self, path: str) -> None:
        await self._pool.run_call(lambda: sync_directory(self._root / path))


class PosixFile:
    def __init__(self, pool: CallPool, descriptor: int) -> None:
        self._pool = pool
        self._descriptor = descriptor

    async def write(self, offset: int, data: bytes) -> None:
        count = await self._pool.run_call(lambda: os.pwrite(self._descriptor, data, offset))
        if count < len(data):
            raise OSError(errno.EIO, f"only {count} of {len(data)} bytes were written")

    async def read(self, offset: int, length: int) -> bytes:
        return await self._pool.run_call(lambda: _read_range(self._descriptor, offset, length))

    async def truncate(self, size: int) -> None:
        await self._pool.run_call(lambda: os.ftruncate(self._descriptor, size))

    async def punch_hole(self, offset: int, length: int) -> None:
        await self._pool.run_call(lambda: punch_hole(self._descriptor, offset, length))

    async def sync(self) -> None:
        await self._pool.run_call(lambda: os.fsync(self._descriptor))

    async def close(self) -> None:
        await self._pool.run_call(lambda: os.close(self._descriptor))


def _read_range(descriptor: int, offset: int, length: int) -> bytes:
    data = b""
    try:
        while len(data) < length and (
            part := os.pread(descriptor, length - len(data), offset + len(data))
        ):
            data += part
    except FileNotFoundError as error:  # that is no answer about the name
        raise OSError(errno.ESTALE, "an open file can no longer be read") from error
    return data


def _close_file(descriptor: int) -> None:
    """An error of `close` must not discard what was read."""
    with contextlib.suppress(OSError):
        os.close(descriptor)
