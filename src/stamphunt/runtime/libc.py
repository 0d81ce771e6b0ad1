"""System calls that the `os` module lacks, in all builds of Python or in some.

Python omits a function if the C library on its build machine was too old, as conda-forge's builds
do with `os.pidfd_open` and `os.copy_file_range`.
"""

import ctypes
import errno
import os
from ctypes import byref, c_int64, c_long, c_size_t

_LIBC = ctypes.CDLL(None, use_errno=True)
_SYS_PIDFD_OPEN = 434  # on x86-64 and arm64; glibc has a wrapper only since 2.36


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
