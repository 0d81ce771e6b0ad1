"""Decodes the system call of a stopped x86-64 thread into its class: a name and a path class."""

import os
import re
import stat
import struct
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

_AT_FDCWD = -100
_CREATING_FLAGS = os.O_CREAT | os.O_TRUNC
_IOCB_PREFIX = struct.Struct("16xH2xI")  # opcode, descriptor
_IOCB_WRITE_OPCODES = (1, 8)
_SECTOR_SIZE = 4096
_EMULATION_PREFIX = "stamphunt-unsynced-"  # the records of an emulated disk are not the store's
# Hashes, UUIDs, two-digit directories of a hash tree, and numbers.
_VARIABLE_PART = re.compile(
    r"(?<![a-z])[0-9a-f]{8,}(-[0-9a-f]{4,})*|(?<![^/])[0-9a-f]{2}(?![^/])|\d+", re.IGNORECASE
)


class _Signature(NamedTuple):
    name: str
    kind: str
    descriptor_index: int | None = 0  # of the argument; with a path, that of its directory
    path_index: int | None = None


_SIGNATURES = {
    0: _Signature("read", "read"),
    1: _Signature("write", "write"),
    17: _Signature("pread64", "read"),
    18: _Signature("pwrite64", "write"),
    20: _Signature("writev", "write"),
    44: _Signature("sendto", "send"),
    46: _Signature("sendmsg", "send"),
    74: _Signature("fsync", "allocate"),
    75: _Signature("fdatasync", "allocate"),
    76: _Signature("truncate", "remove", None, 0),
    77: _Signature("ftruncate", "remove"),
    82: _Signature("rename", "allocate", None, 1),
    83: _Signature("mkdir", "allocate", None, 0),
    84: _Signature("rmdir", "remove", None, 0),
    86: _Signature("link", "allocate", None, 1),
    87: _Signature("unlink", "remove", None, 0),
    188: _Signature("setxattr", "allocate", None, 0),
    189: _Signature("lsetxattr", "allocate", None, 0),
    190: _Signature("fsetxattr", "allocate"),
    198: _Signature("lremovexattr", "remove", None, 0),
    199: _Signature("fremovexattr", "remove"),
    209: _Signature("io_submit", "allocate"),
    257: _Signature("openat", "allocate", 0, 1),
    258: _Signature("mkdirat", "allocate", 0, 1),
    263: _Signature("unlinkat", "remove", 0, 1),
    264: _Signature("renameat", "allocate", 2, 3),
    265: _Signature("linkat", "allocate", 2, 3),
    277: _Signature("sync_file_range", "allocate"),
    285: _Signature("fallocate", "allocate"),
    295: _Signature("preadv", "read"),
    296: _Signature("pwritev", "write"),
    316: _Signature("renameat2", "allocate", 2, 3),
    327: _Signature("preadv2", "read"),
    328: _Signature("pwritev2", "write"),
}
CALL_NAMES = frozenset(signature.name for signature in _SIGNATURES.values())
# The kinds of calls on a file that can really have the effect. Other effects suit every call.
_EFFECT_KINDS = {
    "EIO": ("read", "write", "allocate", "remove"),
    "ENOSPC": ("write", "allocate"),
    "short_write": ("write",),
}

CallClass = tuple[str, str]


def shorten_write(name: str, count: int) -> int:
    """Return about half of `count` bytes or buffers. An aligned size stays so, for O_DIRECT."""
    if name in ("write", "pwrite64") and count % _SECTOR_SIZE == 0 and count > _SECTOR_SIZE:
        return count // (2 * _SECTOR_SIZE) * _SECTOR_SIZE
    return count // 2


def get_target_argument_index(number: int) -> int:
    """Return the argument that makes a classified call fail without any effect if it is -1."""
    return _SIGNATURES[number].path_index or 0


def classify_call(
    thread_id: int, number: int, arguments: Sequence[int], effect: str, directory: str
) -> CallClass | None:
    """Return None if `effect` does not suit the call, or if its file is outside `directory`.

    The path class is relative to `directory`, with "#" for numbers. It is "socket" for a send.
    """
    signature, kinds = _SIGNATURES.get(number), _EFFECT_KINDS.get(effect)
    if signature is None or (kinds and signature.kind not in kinds):
        return None
    if effect == "short_write" and arguments[2] < 2:
        return None
    try:
        path = _read_path(thread_id, signature, arguments)
    except (OSError, OverflowError, struct.error):  # an invalid argument, or the thread is dead
        return None
    if path.startswith("socket:"):
        is_send = signature.kind in ("write", "send") and not kinds
        return (signature.name, "socket") if is_send else None
    path_class = _classify_path(path.removesuffix(" (deleted)"), directory)
    return (signature.name, path_class) if path_class else None


@lru_cache(maxsize=4096)
def _classify_path(path: str, directory: str) -> str:
    prefix = directory.rstrip("/") + "/"
    if path.startswith(prefix + _EMULATION_PREFIX):
        return ""
    if directory and f"{path}/".startswith(prefix):
        return _VARIABLE_PART.sub("#", path[len(prefix) :]) or "."
    if path.startswith("/dev/"):
        return path if os.path.exists(path) and stat.S_ISBLK(os.stat(path).st_mode) else ""
    is_file = path.startswith("/") and not path.startswith(("/proc/", "/sys/"))
    return _VARIABLE_PART.sub("#", path) if is_file and not directory else ""


def _read_path(thread_id: int, signature: _Signature, arguments: Sequence[int]) -> str:
    """Return an empty string for an `openat` that creates nothing, and for an asynchronous read."""
    descriptor = _AT_FDCWD
    if signature.descriptor_index is not None:
        descriptor = (arguments[signature.descriptor_index] + (1 << 31)) % (1 << 32) - (1 << 31)
    if signature.name == "openat" and not arguments[2] & _CREATING_FLAGS:
        return ""
    if signature.name == "io_submit":  # described by its first request
        (address,) = struct.unpack("Q", _read_memory(thread_id, arguments[2], 8))
        request = _read_memory(thread_id, address, _IOCB_PREFIX.size)
        opcode, descriptor = _IOCB_PREFIX.unpack(request)
        if opcode not in _IOCB_WRITE_OPCODES:
            return ""
    link = "cwd" if descriptor == _AT_FDCWD else f"fd/{descriptor}"
    path = os.readlink(f"/proc/{thread_id}/{link}")
    if signature.path_index is not None:
        name = _read_memory(thread_id, arguments[signature.path_index], 4096).partition(b"\0")[0]
        path = os.path.normpath(os.path.join(path, os.fsdecode(name)))
    return path


def _read_memory(thread_id: int, address: int, size: int) -> bytes:
    with open(f"/proc/{thread_id}/mem", "rb", buffering=0) as memory:
        return os.pread(memory.fileno(), size, address)
