"""Reads an OSD's objects through the FUSE view that `osd_objectstore_fuse = true` mounts.

The view reads BlueStore itself, without the other OSDs. The bytes may come from BlueStore's cache.
"""

import contextlib
import ctypes
import errno
import fcntl
import os
import re
from collections.abc import Callable, Iterator, Sequence
from functools import cached_property, partial
from pathlib import Path

import numpy as np

from stamphunt.model.arrays import ByteArray
from stamphunt.targets.protocol import ReplicaFile, ReplicaUnavailableError

_OBJECT_KEY = re.compile(r"\d+\.[0-9a-f]+_head/all/#[^/]+#")
_AT_STATX_FORCE_SYNC = 0x2000
_STATX_SIZE = 0x200
_STATX_BUFFER_SIZE = 256
_STATX_SIZE_OFFSET = 40  # of `stx_size`

_libc = ctypes.CDLL(None, use_errno=True)


class ObjectFile:
    """Transfers only the range of the first read, and the whole object if there is another."""

    def __init__(self, size: int, read_range: Callable[[int, int], bytes]) -> None:
        self._size = size
        self._read_range = read_range
        self._is_first_read = True

    @cached_property
    def _data(self) -> memoryview:
        return memoryview(self._read_range(0, self._size))

    def get_size(self) -> int:
        return self._size

    def find_data(self, offset: int) -> tuple[int, int] | None:
        return (offset, self._size) if offset < self._size else None

    def read_into(self, offset: int, buffer: ByteArray) -> int:
        data: bytes | memoryview
        if self._is_first_read:
            self._is_first_read = False
            data = self._read_range(offset, len(buffer))
        else:
            data = self._data[offset : offset + len(buffer)]
        buffer[: len(data)] = np.frombuffer(data, np.uint8)
        return len(data)

    def close(self) -> None:
        pass


class ObjectReader:
    def __init__(self, data_directory: Path) -> None:
        self._data_directory = data_directory
        self._view = data_directory / "fuse"

    def open_file(self, path: str) -> ReplicaFile:
        raise FileNotFoundError(errno.ENOENT, "an OSD holds no whole files", path)

    def list_extents(self, keys: Sequence[str]) -> list[str]:
        present_keys = []
        with self._open_view() as view:
            for key in keys:
                with contextlib.suppress(FileNotFoundError):
                    _refresh_size(view, _get_data_path(key))
                    present_keys.append(key)
        return present_keys

    def open_extent(self, key: str) -> ObjectFile:
        with self._open_view() as view:
            size = _refresh_size(view, _get_data_path(key))
        return ObjectFile(size, partial(self.read_cached_extent, key))

    def read_cached_extent(self, key: str, offset: int, length: int) -> bytes:
        """The OSD copies an object at the first open, and serves that copy until the last close.

        So the opens of all threads and processes take turns, and each is closed at once.
        """
        path = _get_data_path(key)
        with self._open_view() as view, _open_directory(self._data_directory) as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            _refresh_size(view, path)
            with open(os.open(path, os.O_RDONLY, dir_fd=view), "rb") as stream:
                stream.seek(offset)
                return stream.read(length)

    @contextlib.contextmanager
    def _open_view(self) -> Iterator[int]:
        """Yield one descriptor for all calls, so that a restart of the OSD makes them fail."""
        with contextlib.ExitStack() as stack:
            try:
                view = stack.enter_context(_open_directory(self._view))
                _refresh_size(view, "type")
            except OSError as error:
                raise self._describe_unavailable(error) from error
            try:
                yield view
            except OSError:
                # A read that the OSD's death interrupts gives EIO, like a wrong checksum.
                try:
                    _refresh_size(view, "type")
                except OSError as error:
                    raise self._describe_unavailable(error) from error
                raise

    def _describe_unavailable(self, error: OSError) -> ReplicaUnavailableError:
        return ReplicaUnavailableError(
            f"{self._view} does not show an object store: {error.strerror}. The OSD must run with "
            "osd_objectstore_fuse = true, as the same user as stamphunt"
        )


def _get_data_path(key: str) -> str:
    if not _OBJECT_KEY.fullmatch(key):
        raise ValueError(f"key {key!r} is not the directory of an object")
    return f"{key}/data"


@contextlib.contextmanager
def _open_directory(path: Path) -> Iterator[int]:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _refresh_size(directory: int, path: str) -> int:
    """Ask the OSD for the size. The kernel caches it for a second, and ends reads there."""
    buffer = ctypes.create_string_buffer(_STATX_BUFFER_SIZE)
    if _libc.statx(directory, path.encode(), _AT_STATX_FORCE_SYNC, _STATX_SIZE, buffer):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), path)
    return ctypes.c_uint64.from_buffer(buffer, _STATX_SIZE_OFFSET).value
