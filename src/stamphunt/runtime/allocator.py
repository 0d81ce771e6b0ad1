"""Settings of the C library's memory allocator."""

import ctypes
from pathlib import Path

_M_ARENA_MAX = -8
_MADV_COLLAPSE = 25
_HUGE_PAGE_SIZE = 2 << 20


def limit_malloc_arenas() -> None:
    """Make all threads share one arena. Call it before the process has threads.

    By default, glibc creates up to eight arenas per core. Each retains memory that its threads
    have freed, and `malloc_trim` does not shrink it. See journal/scripted-file-cost.md.
    """
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):  # only in glibc
        set_option(_M_ARENA_MAX, 1)


def collapse_heap_pages() -> None:
    """Move this process's anonymous memory into huge pages, which makes each fork cheaper.

    It has no effect before Linux 6.1, or without free huge pages. See journal/checker-cost.md.
    """
    advise = ctypes.CDLL(None).madvise
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        addresses, permissions, _, _, inode, *_ = line.split()
        start, end = (int(text, 16) for text in addresses.split(b"-"))
        if permissions == b"rw-p" and inode == b"0" and end - start >= _HUGE_PAGE_SIZE:
            advise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), _MADV_COLLAPSE)
