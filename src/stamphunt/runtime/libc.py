"""System calls that the `os` module lacks, in all builds of Python or in some.

Python omits a function if the C library on its build machine was too old, as conda-forge's builds
do with `os.pidfd_open` and `os.copy_file_range`.
"""

import ctypes
import errno
import os
import struct
from ctypes import byref, c_int64, c_long, c_size_t

_LIBC = ctypes.CDLL(None, use_errno=True)
_SYS_PIDFD_OPEN = 434  # on x86-64 and arm64; glibc has a wrapper only since 2.36
_AT_EMPTY_PATH = 0x1000
_STATX_BTIME = 0x800
_STATX = struct.Struct("I76xqI164x")  # `stx_mask`, and the two fields of `stx_btime`
_STATFS = struct.Struct("L112x")  # `f_type`
_TMPFS_MAGIC, _RAMFS_MAGIC = 0x01021994, 0x858458F6


def call_libc(name: str, *arguments: object) -> int:
    """Return the result of a C function that fails with -1 and errno, or raise OSError.

    The call is repeated after EINTR. The result and plain `int` arguments have 32 bits.
    """
    while (result := int(getattr(_LIBC, name)(*arguments))) == -1:
        if (number := ctypes.get_errno()) != errno.EINTR:
            raise OSError(number, os.strerror(number))
    return result


def open_process_descriptor(pid: int) -> int:
    """Return a descriptor that is readable once `pid` has exited, or raise ProcessLookupError."""
    return call_libc("syscall", c_long(_SYS_PIDFD_OPEN), c_long(pid), c_long(0))


def copy_file_range(source: int, source_offset: int, target: int, offset: int, length: int) -> int:
    """Return the number of copied bytes, which Linux limits to less than 2 GiB per call."""
    source_position, position = byref(c_int64(source_offset)), byref(c_int64(offset))
    return call_libc(
        "copy_file_range", source, source_position, target, position, c_size_t(length), 0
    )


def read_birth_time(descriptor: int) -> int:
    """Return when the inode was created, in Unix nanoseconds, or 0 if the system does not tell."""
    buffer = ctypes.create_string_buffer(_STATX.size)
    try:
        call_libc("statx", descriptor, b"", _AT_EMPTY_PATH, _STATX_BTIME, buffer)
    except (AttributeError, OSError):  # an old C library or kernel, or a seccomp filter
        return 0
    mask, seconds, nanoseconds = _STATX.unpack(buffer.raw)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME else 0


def is_memory_file(descriptor: int) -> bool:
    """Return whether the file is on tmpfs or ramfs, whose pages are never written back."""
    buffer = ctypes.create_string_buffer(_STATFS.size)
    try:
        call_libc("fstatfs", descriptor, buffer)
    except OSError:  # those two always answer
        return False
    return _STATFS.unpack(buffer.raw)[0] in (_TMPFS_MAGIC, _RAMFS_MAGIC)
