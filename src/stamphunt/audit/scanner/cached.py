"""A scanner's reads of single blocks during the load, which go through the page cache.

A direct read would write dirty pages back first, and so hide a store's missing fsync.
"""

import contextlib
import mmap
import time

import numpy as np

from stamphunt.audit.protocol import MEDIA_ERROR, CachedContents, CachedReadRequest
from stamphunt.model.arrays import Int64Array
from stamphunt.model.content import MISSING, UNREADABLE
from stamphunt.model.layout import Layout, split_address
from stamphunt.stamp.kernels import identify_range
from stamphunt.targets.extents import has_cached_reads, open_copy, read_cached_copy
from stamphunt.targets.protocol import (
    MEDIA_ERRORS,
    PAGE_SIZE,
    ReplicaReader,
    ReplicaUnavailableError,
)

_DIRECT_TIME_SHARE = 0.2  # of `max_seconds`, because such reads come shortly before a deadline
_MAX_INVALID_BYTES = 128 << 10  # of one reply, apart from its last block


def read_cached_blocks(
    layout: Layout, reader: ReplicaReader, request: CachedReadRequest
) -> CachedContents:
    """Return the content IDs of the first ranges: as many as `request.max_seconds` allows."""
    counts = request.counts.tolist()
    contents, end = np.empty(sum(counts), np.int64), 0
    contents.fill(MISSING)
    invalid_bytes: dict[int, bytes] = {}
    keys = request.keys or [""] * len(counts)
    is_direct = request.may_flush and not has_cached_reads(reader, keys[0])
    deadline = time.monotonic() + request.max_seconds * (_DIRECT_TIME_SHARE if is_direct else 1)
    for address, count, key in zip(request.addresses.tolist(), counts, keys, strict=True):
        start, end = end, end + count
        _read_range(layout, reader, request, key, address, contents[start:end], invalid_bytes)
        if time.monotonic() > deadline:
            break
    return CachedContents(contents[:end], invalid_bytes)


def _read_range(
    layout: Layout,
    reader: ReplicaReader,
    request: CachedReadRequest,
    key: str,
    address: int,
    contents: Int64Array,
    invalid_bytes: dict[int, bytes],
) -> None:
    """Fill `contents` for the blocks from `address` on. A media error fails no neighbor."""
    size, (file_index, block) = layout.block_size, split_address(address)
    offset = (block % request.extent_blocks if key else block) * size
    try:
        path = layout.get_path(file_index)
        data = _read_bytes(reader, path, key, offset, len(contents) * size, request.may_flush)
    except (OSError, ReplicaUnavailableError) as error:
        is_damaged = request.may_flush and getattr(error, "errno", None) in MEDIA_ERRORS
        if is_damaged and (half := len(contents) // 2):
            _read_range(layout, reader, request, key, address, contents[:half], invalid_bytes)
            _read_range(
                layout, reader, request, key, address + half, contents[half:], invalid_bytes
            )
        else:
            contents[:] = MEDIA_ERROR if is_damaged else UNREADABLE
    else:
        buffer = np.frombuffer(bytearray(data), np.uint8, len(data) // size * size)
        identify_range(buffer, size, layout.run_id, address, contents)
        for index in np.flatnonzero(contents < MISSING).tolist() if request.may_flush else ():
            if len(invalid_bytes) * size < _MAX_INVALID_BYTES:
                invalid_bytes[address + index] = data[index * size : (index + 1) * size]


def _read_bytes(
    reader: ReplicaReader, path: str, key: str, offset: int, length: int, may_flush: bool
) -> bytes:
    """The copy of an extent with a `key` may be absent or short where it holds only zeros."""
    read = _read_direct if may_flush and not has_cached_reads(reader, key) else read_cached_copy
    try:
        data = read(reader, path, key, offset, length)
    except (FileNotFoundError, NotADirectoryError):
        data = b""
    return data.ljust(length, b"\0") if key else data


def _read_direct(reader: ReplicaReader, path: str, key: str, offset: int, length: int) -> bytes:
    start = offset % PAGE_SIZE
    buffer = np.frombuffer(mmap.mmap(-1, start + length + -(start + length) % PAGE_SIZE), np.uint8)
    with contextlib.closing(open_copy(reader, path, key)) as file:
        return buffer[: file.read_into(offset - start, buffer)][start : start + length].tobytes()
