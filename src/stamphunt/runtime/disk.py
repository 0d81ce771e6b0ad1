"""File access for our own nodes, with the two disk faults that work without root.

* Quota: while the file QUOTA_FILE exists in the data directory, the node's quota is the space that
  it already uses. Creating a file, or allocating a range that has a hole, raises ENOSPC.
* Volatile mode: writes stay in process memory until `sync` or `write_back`, so SIGKILL acts as a
  power loss.

All methods block, and may be called from several threads.
"""

import errno
import os
import threading
from pathlib import Path

QUOTA_FILE = "stamphunt-filler-quota"


class File:
    def __init__(self, disk: "Disk", descriptor: int) -> None:
        self._disk = disk
        self.descriptor = descriptor

    def allocate(self, offset: int, length: int) -> None:
        """Reserve space, so that a later write of the range cannot fail with ENOSPC."""
        if self._disk.is_over_quota() and self._has_hole(offset, length):
            raise _create_quota_error(self._disk)
        os.posix_fallocate(self.descriptor, offset, length)

    def write(self, offset: int, data: bytes | bytearray | memoryview) -> None:
        """Write all of `data`. The quota is checked only by `allocate`."""
        view = memoryview(data).cast("B")
        while view:
            count = os.pwrite(self.descriptor, view, offset)
            view, offset = view[count:], offset + count

    def read(self, offset: int, length: int) -> bytes:
        """Return fewer than `length` bytes only at the end of the file."""
        return os.pread(self.descriptor, length, offset)

    def write_back(self) -> None:
        """Make every earlier write visible to other processes, without waiting for the disk."""

    def sync(self) -> None:
        """Make every write that returned before this call durable."""
        os.fdatasync(self.descriptor)

    def get_size(self) -> int:
        return os.fstat(self.descriptor).st_size

    def close(self) -> None:
        os.close(self.descriptor)

    def _has_hole(self, offset: int, length: int) -> bool:
        end = offset + length
        return end > self.get_size() or os.lseek(self.descriptor, offset, os.SEEK_HOLE) < end


class VolatileFile(File):
    """Closing it discards its unsynced writes."""

    def __init__(self, disk: "Disk", descriptor: int) -> None:
        super().__init__(disk, descriptor)
        self._unsynced: list[tuple[int, bytes]] = []
        self._lock = threading.Lock()

    def write(self, offset: int, data: bytes | bytearray | memoryview) -> None:
        with self._lock:
            self._unsynced.append((offset, bytes(data)))

    def read(self, offset: int, length: int) -> bytes:
        with self._lock:
            result = bytearray(super().read(offset, length))
            for write_offset, data in self._unsynced:
                start, end = (
                    max(offset, write_offset),
                    min(offset + length, write_offset + len(data)),
                )
                if start < end:
                    result.extend(bytes(max(0, end - offset - len(result))))
                    part = data[start - write_offset : end - write_offset]
                    result[start - offset : end - offset] = part
            return bytes(result)

    def write_back(self) -> None:
        with self._lock:
            for offset, data in self._unsynced:
                super().write(offset, data)
            self._unsynced.clear()

    def sync(self) -> None:
        self.write_back()
        super().sync()


class Disk:
    def __init__(self, directory: Path, volatile: bool = False) -> None:
        self.directory = directory
        self.volatile = volatile
        self._quota_path = str(directory / QUOTA_FILE)

    def is_over_quota(self) -> bool:
        return os.access(self._quota_path, os.F_OK)

    def open_file(self, path: Path, create: bool = False) -> File:
        """Open `path` for reading and writing. Call `sync_directory` to make a creation durable."""
        if create and self.is_over_quota() and not path.exists():
            raise _create_quota_error(self)
        descriptor = os.open(path, os.O_RDWR | (os.O_CREAT if create else 0), 0o644)
        return (VolatileFile if self.volatile else File)(self, descriptor)


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def replace_file(path: Path, data: bytes, durable: bool = True) -> None:
    """Replace the content of `path` atomically."""
    temporary_path = path.with_name(f".{path.name}.{os.getpid()}.tmp")
    with temporary_path.open("wb") as stream:
        stream.write(data)
        if durable:
            stream.flush()
            os.fsync(stream.fileno())
    temporary_path.replace(path)
    if durable:
        sync_directory(path.parent)


def _create_quota_error(disk: Disk) -> OSError:
    return OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(disk.directory))
