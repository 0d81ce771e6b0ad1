"""Scripted files on a mounted store: buffered system calls, on a pool of threads."""

import contextlib
import errno
import os
from collections.abc import Callable, Iterator
from pathlib import Path

from stamphunt.runtime.call_pool import CallPool
from stamphunt.runtime.disk import (
    FALLOC_FL_KEEP_SIZE,
    call_fallocate,
    punch_hole,
    read_range,
    sync_directory,
)
from stamphunt.runtime.libc import copy_file_range
from stamphunt.targets.mount_point import MountPoint
from stamphunt.targets.protocol import PAGE_SIZE, allocate_buffer

_MAX_THREAD_COUNT = 256  # threads start on demand, and a call to a hung mount keeps its thread


class PosixFileSession:
    def __init__(self, root: Path) -> None:
        self._root = root
        self._mount = MountPoint(root)
        self._pool = CallPool(_MAX_THREAD_COUNT)

    async def create_file(self, path: str) -> "PosixFile":
        return await self.open_file(path, os.O_RDWR | os.O_CREAT | os.O_EXCL)

    async def open_file(self, path: str, flags: int = os.O_RDWR) -> "PosixFile":
        descriptor = await self._pool.run_call(lambda: self._mount.open_file(path, flags))
        return PosixFile(self._pool, self._mount, descriptor)

    async def open_truncated(self, path: str) -> "PosixFile":
        return await self.open_file(path, os.O_RDWR | os.O_TRUNC)

    async def open_for_append(self, path: str) -> "PosixFile":
        return await self.open_file(path, os.O_WRONLY | os.O_APPEND)

    async def truncate_file(self, path: str, size: int) -> None:
        await self._change_path(path, lambda full_path: os.truncate(full_path, size))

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
        await self._change_path(path, lambda source: os.rename(source, self._root / new_path))

    async def unlink(self, path: str) -> None:
        await self._change_path(path, os.unlink)

    async def make_directory(self, path: str) -> None:
        await self._change_path(path, os.mkdir)

    async def remove_directory(self, path: str) -> None:
        await self._change_path(path, os.rmdir)

    async def sync_directory(self, path: str) -> None:
        await self._change_path(path, sync_directory)

    async def _change_path(self, path: str, operation: Callable[[Path], None]) -> None:
        await self._pool.run_call(
            lambda: self._mount.access_path(path, lambda _: operation(self._root / path))
        )


class DirectPosixFileSession(PosixFileSession):
    """Implements UncachedFileSession, for a mount that supports O_DIRECT."""

    async def read_uncached(self, path: str, offset: int, length: int) -> bytes:
        def open_and_read() -> bytes:
            descriptor = self._mount.open_file(path, os.O_RDONLY | os.O_DIRECT)
            try:
                return _read_pages(descriptor, offset, length)
            finally:
                _close_file(descriptor)

        return await self._pool.run_call(open_and_read)


class PosixFile:
    def __init__(self, pool: CallPool, mount: MountPoint, descriptor: int) -> None:
        self._pool = pool
        self._mount = mount
        self._descriptor = descriptor

    async def write(self, offset: int, data: bytes) -> None:
        await self._write_bytes(
            len(data), lambda start: os.pwrite(self._descriptor, data[start:], offset + start)
        )

    async def append(self, data: bytes) -> None:
        await self._write_bytes(len(data), lambda start: os.write(self._descriptor, data[start:]))

    async def copy_range(
        self, source_path: str, source_offset: int, offset: int, length: int
    ) -> None:
        def open_and_copy() -> None:
            source = self._mount.open_file(source_path, os.O_RDONLY)
            try:
                _copy_range(source, source_offset, self._descriptor, offset, length)
            finally:
                _close_file(source)

        await self._pool.run_call(open_and_copy)

    async def allocate(self, offset: int, length: int, keep_size: bool) -> None:
        mode = FALLOC_FL_KEEP_SIZE if keep_size else 0
        await self._pool.run_call(lambda: call_fallocate(self._descriptor, mode, offset, length))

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

    async def _write_bytes(self, length: int, write: Callable[[int], int]) -> None:
        """`write` takes the number of bytes that earlier, short writes have written."""

        def write_all() -> None:
            total = 0
            try:
                while total < length and (count := write(total)):
                    total += count
            except OSError as error:
                if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                    raise
                # The NFS client copies the bytes into its cache, and then reports an earlier error.
                if self._mount.is_nfs():
                    message = f"NFS reports for this write or an earlier one: {error.strerror}"
                    raise OSError(errno.EIO, message) from error
                if not total:
                    raise
            if total < length:
                raise OSError(errno.EIO, f"only {total} of {length} bytes were written")

        await self._pool.run_call(write_all)


def _copy_range(source: int, source_offset: int, target: int, offset: int, length: int) -> None:
    while length:
        try:
            count = copy_file_range(source, source_offset, target, offset, length)
        except OSError as error:
            if error.errno in (errno.ENOSYS, errno.EXDEV):
                raise OSError(errno.EOPNOTSUPP, error.strerror) from error
            raise
        if not count:
            raise OSError(errno.EIO, f"the source of a copy ends at offset {source_offset}")
        source_offset, offset, length = source_offset + count, offset + count, length - count


@contextlib.contextmanager
def _translate_read_error() -> Iterator[None]:
    try:
        yield
    except FileNotFoundError as error:  # that is no answer about the name
        raise OSError(errno.ESTALE, "an open file can no longer be read") from error


@_translate_read_error()
def _read_range(descriptor: int, offset: int, length: int) -> bytes:
    return read_range(descriptor, offset, length)


@_translate_read_error()
def _read_pages(descriptor: int, offset: int, length: int) -> bytes:
    """A FUSE store may end reads at any offset. Each byte is that of the first reply with it."""
    buffer, total = allocate_buffer(length + -length % PAGE_SIZE), 0
    while total < length:
        try:
            end = total + os.preadv(descriptor, [buffer[total:].data], offset + total)
        except OSError as error:
            if error.errno != errno.EINVAL or not total % PAGE_SIZE:
                raise
            start = total - total % PAGE_SIZE  # O_DIRECT requires alignment here
            first_bytes = buffer[start:total].copy()
            end = start + os.preadv(descriptor, [buffer[start:].data], offset + start)
            buffer[start:total] = first_bytes
        if end <= total:
            break
        total = end
    return buffer[: min(total, length)].tobytes()


def _close_file(descriptor: int) -> None:
    """An error of `close` must not discard what was read."""
    with contextlib.suppress(OSError):
        os.close(descriptor)
