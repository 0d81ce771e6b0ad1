"""Replicas that are plain files under one directory, with the store's paths and offsets."""

import errno
import itertools
import os
import time
from collections.abc import Callable
from functools import cache
from pathlib import Path

from stamphunt.model.arrays import ByteArray
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.run import RunSpec
from stamphunt.runtime.disk import read_range
from stamphunt.runtime.libc import is_memory_file, read_birth_time
from stamphunt.targets.mount_table import is_mount_point
from stamphunt.targets.protocol import PAGE_SIZE, ReplicaUnavailableError

# A change within the same tick of the file system's clock leaves ctime as it is. The kernel's tick
# is at most 10 ms, but a file system may store only whole or even seconds.
_TICK_MARGIN_NS = 30 * 10**6
_WHOLE_SECONDS_MARGIN_NS = 2 * 10**9 + _TICK_MARGIN_NS


@cache
def _read_boot_id() -> str:
    """A power loss can drop data whose ctime was already durable."""
    return Path("/proc/sys/kernel/random/boot_id").read_text()


class DirectoryReplicaFile:
    """Offset 0 is the first byte after `header_size`, which is a multiple of 4096."""

    def __init__(self, path: str | Path, header_size: int = 0) -> None:
        self._header_size = header_size
        self._is_direct = True
        try:
            self._descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
        except OSError as error:
            if error.errno != errno.EINVAL:  # open(2): the file system has no O_DIRECT
                raise
            self._descriptor = os.open(path, os.O_RDONLY)
            self._is_direct = False

    def get_size(self) -> int:
        return max(0, os.fstat(self._descriptor).st_size - self._header_size)

    def get_identity(self) -> tuple[int, int]:
        status = os.fstat(self._descriptor)
        return status.st_dev, status.st_ino

    def get_change_token(self) -> bytes | None:
        """A write through a mapping sets ctime only if its page was written back since the last.

        On a disk, `read_into` causes that. A file in memory therefore has no token.
        """
        if is_memory_file(self._descriptor):
            return None
        now, status = time.time_ns(), os.fstat(self._descriptor)
        margin = _TICK_MARGIN_NS if status.st_ctime_ns % 10**9 else _WHOLE_SECONDS_MARGIN_NS
        if status.st_ctime_ns + margin > now:
            return None
        inode = _read_boot_id(), status.st_dev, status.st_ino, read_birth_time(self._descriptor)
        return repr((inode, status.st_size, status.st_ctime_ns)).encode()

    def find_data(self, offset: int) -> tuple[int, int] | None:
        try:
            start = os.lseek(self._descriptor, self._header_size + offset, os.SEEK_DATA)
            end = os.lseek(self._descriptor, start, os.SEEK_HOLE)
            return start - self._header_size, end - self._header_size
        except OSError as error:
            if error.errno == errno.EINVAL:  # lseek(2): the file system has no SEEK_DATA
                return (offset, size) if offset < (size := self.get_size()) else None
            if error.errno != errno.ENXIO:  # lseek(2): no data at or after offset
                raise
            return None

    def read_into(self, offset: int, buffer: ByteArray) -> int:
        position = self._header_size + offset
        if self._is_direct:
            # XFS fails a direct read with EIO if it reaches a delayed allocation beyond the end.
            remaining_size = max(0, self.get_size() - offset)
            buffer = buffer[: remaining_size + -remaining_size % PAGE_SIZE]
        else:
            os.posix_fadvise(self._descriptor, position, len(buffer), os.POSIX_FADV_DONTNEED)
        total = 0
        while total < len(buffer):
            count = os.preadv(self._descriptor, [buffer[total:].data], position + total)
            if count == 0:
                break
            if self._is_direct and count % PAGE_SIZE:
                if offset + total + count >= self.get_size():
                    return total + count
                # Before the end of the file this is a failing sector, and no truncation.
                raise OSError(errno.EIO, f"a direct read ended at offset {offset + total + count}")
            total += count
        return total

    def close(self) -> None:
        os.close(self._descriptor)


class DirectoryReplicaReader:
    """Without the directory `root / marker` the storage is unavailable, and no file is missing."""

    def __init__(self, root: Path, marker: str = "", mount_point: Path | None = None) -> None:
        """It is also unavailable if a directory is absent, and `mount_point` is not mounted."""
        self.root = root
        self._mount_point = mount_point
        self._marker_path = root / marker

    def open_file(self, path: str) -> DirectoryReplicaFile:
        try:
            return DirectoryReplicaFile(f"{self.root}/{path}")
        except OSError as error:
            if not os.path.isdir(self._marker_path):
                raise ReplicaUnavailableError(
                    f"directory {self._marker_path} is not available: {error.strerror}"
                ) from error
            mount_point, directory = self._mount_point, self.root / Path(path).parts[0]
            if mount_point and not os.path.isdir(directory) and not is_mount_point(mount_point):
                raise ReplicaUnavailableError(f"nothing is mounted at {mount_point}") from error
            raise

    def read_cached(self, path: str, offset: int, length: int) -> bytes:
        return read_cached_range(f"{self.root}/{path}", offset, length)


def read_cached_range(path: str | Path, offset: int, length: int) -> bytes:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
        return read_range(descriptor, offset, length)
    finally:
        os.close(descriptor)


def require_own_directory(
    spec: RunSpec, server_name: str, get_directory: Callable[[str], Path]
) -> Path:
    """Return the server's directory. Raises ConfigurationError if an earlier server has it too."""
    return require_own_directories(spec, server_name, lambda name: [get_directory(name)])[0]


def require_own_directories(
    spec: RunSpec, server_name: str, get_directories: Callable[[str], list[Path]]
) -> list[Path]:
    """Like `require_own_directory`, for servers with several directories."""
    directories = get_directories(server_name)
    machine_indexes = spec.machine_indexes.get("server", [0] * len(spec.server_names))
    machines = dict(zip(spec.server_names, machine_indexes, strict=False))
    for name in itertools.takewhile(server_name.__ne__, machines):
        others = get_directories(name) if machines[name] == machines.get(server_name) else []
        for directory, other in itertools.product(directories, others):
            if _is_same_directory(directory, other):
                raise ConfigurationError(
                    f"servers {name} and {server_name} have the same replica directory "
                    f"{directory}, which is one copy and not two"
                )
    return directories


def _is_same_directory(first: Path, second: Path) -> bool:
    try:
        return first.samefile(second)
    except OSError:
        return False
