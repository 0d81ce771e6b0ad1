"""File attributes from the file system's server, past the kernel's cache. See statx(2)."""

import ctypes
import os
import struct
from typing import NamedTuple

_AT_FDCWD = -100
_AT_STATX_FORCE_SYNC = 0x2000
_STATX_CTIME, _STATX_INO, _STATX_SIZE = 0x80, 0x100, 0x200
_STATX_BUFFER_SIZE = 256
_STATX_FIELDS = struct.Struct("=32xQQ48xqI")  # stx_ino, stx_size and stx_ctime

_libc = ctypes.CDLL(None, use_errno=True)


class UncachedStatus(NamedTuple):
    inode: int
    size: int
    ctime_ns: int


def query_uncached_status(path: str, directory: int = _AT_FDCWD) -> UncachedStatus:
    """`path` may be relative to the descriptor `directory`. The kernel caches the reply."""
    buffer = ctypes.create_string_buffer(_STATX_BUFFER_SIZE)
    mask = _STATX_CTIME | _STATX_INO | _STATX_SIZE
    if _libc.statx(directory, os.fsencode(path), _AT_STATX_FORCE_SYNC, mask, buffer):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), path)
    inode, size, seconds, nanoseconds = _STATX_FIELDS.unpack_from(buffer)
    return UncachedStatus(inode, size, seconds * 10**9 + nanoseconds)
