"""Checks the size and the existence of a file through a blocking client."""

import bisect
import errno
import os
from pathlib import PurePosixPath
from typing import Protocol

from stamphunt.model.file_observation import FileObservation, FileObservationKind
from stamphunt.model.layout import Layout
from stamphunt.targets.protocol import allocate_buffer

_MAX_FILE_SIZE = 1 << 62


class BlockingReader(Protocol):
    def read_into(self, path: str, offset: int, buffer: memoryview) -> int: ...


def check_file_size(client: BlockingReader, layout: Layout, path: str) -> FileObservation | None:
    """Compare the stated size with `layout.file_size`, and look for bytes past that offset."""
    size = client.get_size(path) if hasattr(client, "get_size") else layout.file_size
    if size == layout.file_size:
        size += _count_excess_bytes(client, layout, path)
    if size == layout.file_size:
        return None
    return FileObservation(FileObservationKind.WRONG_SIZE, size)


def _count_excess_bytes(client: BlockingReader, layout: Layout, path: str) -> int:
    """Return how many bytes are readable past `layout.file_size`.

    A store that answers a read at every offset has no end of file, and counts as 0.
    """
    buffer = allocate_buffer(layout.block_size).data
    excess_size = 0

    def is_past_end(excess_block: int) -> bool:
        nonlocal excess_size
        start = excess_block * layout.block_size
        if (byte_count := client.read_into(path, layout.file_size + start, buffer)) > 0:
            excess_size = max(excess_size, start + byte_count)
        return byte_count <= 0

    low = high = 0
    while not is_past_end(high):
        low, high = high + 1, 256 * high + 255
        if layout.file_size + high * layout.block_size >= _MAX_FILE_SIZE:
            return 0
    bisect.bisect_left(range(high), True, low, key=is_past_end)
    return excess_size


def is_missing_file_error(error: Exception, path: str) -> bool:
    """Tell whether `error` is the store's answer that `path` does not exist.

    ENOENT also comes from a client library's own system calls, such as a connection to the Unix
    socket of a dead server. Those name another file, or have only the system's message.
    """
    if not isinstance(error, FileNotFoundError):
        return False
    if error.filename is None:
        return error.strerror != os.strerror(errno.ENOENT)
    named = os.fsdecode(error.filename) if isinstance(error.filename, bytes) else error.filename
    return PurePosixPath(str(named)).name in PurePosixPath(path).parts  # the file, or its directory
