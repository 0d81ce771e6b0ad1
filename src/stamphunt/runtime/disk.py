"""File access for our own nodes, subject to the faults of `disk_faults`, which need no root.

* Quota: while the file QUOTA_FILE exists in the data directory, the node's quota is the space that
  it already uses. Creating a file, or allocating a range that has a hole, raises ENOSPC.
* Delay: each sync first waits for the seconds that the symbolic link SYNC_DELAY_FILE names. A short
  link is stored in its inode, so it can be created on a full file system.
* Failed sectors: `File.read_sectors` raises EIO for a sector filled with FAILED_SECTOR_MARKER.
* Power loss: a volatile disk records how to undo each change until the change is synced. All
  changes of its files and of their directories must go through `Disk` and `File`.

All methods block, and may be called from several threads.
"""

import ctypes
import errno
import mmap
import os
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext, suppress
from functools import cached_property
from pathlib import Path
from typing import BinaryIO

from stamphunt.runtime.libc import call_libc
from stamphunt.runtime.undo_data import DataUndoLog, find_data
from stamphunt.runtime.undo_names import NameAction, NameUndoLog

QUOTA_FILE = "stamphunt-filler-quota"
SYNC_DELAY_FILE = "stamphunt-sync-delay"
DATA_UNDO_DIRECTORY = "stamphunt-unsynced-data"
NAME_UNDO_DIRECTORY = "stamphunt-unsynced-names"
FAILED_SECTOR_MARKER = b"<stamphunt: this sector has failed, 5d41c7e09b3a8f62e1d04a97c3>\n"
FALLOC_FL_KEEP_SIZE = 0x01

_DELAY_POLL_SECONDS = 0.05
_MAX_CONCURRENT_SYNCS = 64
_PUNCH_HOLE = 0x03  # fallocate(2): FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE


def punch_hole(descriptor: int, offset: int, length: int) -> None:
    """Free the range, which then reads as zeros. The size stays."""
    call_fallocate(descriptor, _PUNCH_HOLE, offset, length)


def call_fallocate(descriptor: int, mode: int, offset: int, length: int) -> None:
    """Unlike `os.posix_fallocate`, it never emulates the system call with writes."""
    call_libc("fallocate", descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(length))


def read_range(descriptor: int, offset: int, length: int) -> bytes:
    """Return fewer than `length` bytes only at the end of the file, never before a failed page."""
    data = b""
    while len(data) < length and (
        part := os.pread(descriptor, length - len(data), offset + len(data))
    ):
        data += part
    return data


class File:
    def __init__(self, disk: "Disk", descriptor: int) -> None:
        self._disk = disk
        self.descriptor = descriptor

    def allocate(self, offset: int, length: int) -> None:
        """Reserve space, so that a later write of the range cannot fail with ENOSPC."""
        if self._disk.is_over_quota() and self.has_hole(offset, length):
            raise _create_quota_error(self._disk)
        os.posix_fallocate(self.descriptor, offset, length)

    def write(self, offset: int, data: bytes | bytearray | memoryview) -> None:
        """Write all of `data`. The quota is checked only by `allocate`."""
        view = memoryview(data).cast("B")
        while view:
            count = os.pwrite(self.descriptor, view, offset)
            view, offset = view[count:], offset + count

    def truncate(self, size: int) -> None:
        os.ftruncate(self.descriptor, size)

    def punch_hole(self, offset: int, length: int) -> None:
        punch_hole(self.descriptor, offset, length)

    def read(self, offset: int, length: int) -> bytes:
        """Return fewer than `length` bytes only at the end of the file."""
        return os.pread(self.descriptor, length, offset)

    def read_sectors(self, offset: int, length: int) -> bytes:
        """Like `read`, but raise EIO for a failed sector.

        Not for the journal, whose records may quote the content of such a sector as evidence.
        """
        data = self.read(offset, length)
        if FAILED_SECTOR_MARKER in data:
            raise OSError(errno.EIO, f"a sector in {length} bytes at offset {offset} has failed")
        return data

    def sync(self) -> None:
        """Make every write that returned before this call durable, and the size."""
        self._disk.wait_for_sync_delay()
        os.fdatasync(self.descriptor)

    def get_size(self) -> int:
        return os.fstat(self.descriptor).st_size

    def close(self) -> None:
        os.close(self.descriptor)

    def has_hole(self, offset: int, length: int) -> bool:
        """Ask for each allocation unit, because SEEK_HOLE would scan the rest of a dense file."""
        unit, end = self._allocation_unit, offset + length
        offsets = range(offset - offset % unit, end, unit)
        return end > self.get_size() or any(find_data(self.descriptor, o) != o for o in offsets)

    @cached_property
    def _allocation_unit(self) -> int:
        return min(os.fstatvfs(self.descriptor).f_frsize, mmap.PAGESIZE)


class VolatileFile(File):
    def __init__(self, disk: "Disk", descriptor: int) -> None:
        super().__init__(disk, descriptor)
        self._inode = os.fstat(descriptor).st_ino
        self._undo_log = disk.acquire_undo_log(self._inode)

    def allocate(self, offset: int, length: int) -> None:
        with self._undo_log.lock:
            self._undo_log.save_range(self.descriptor, 0, 0)
            super().allocate(offset, length)

    def write(self, offset: int, data: bytes | bytearray | memoryview) -> None:
        with self._undo_log.lock:
            self._undo_log.save_range(self.descriptor, offset, memoryview(data).nbytes)
            super().write(offset, data)

    def truncate(self, size: int) -> None:
        with self._undo_log.lock:
            self._undo_log.save_allocated_ranges(self.descriptor, size, self.get_size())
            super().truncate(size)

    def punch_hole(self, offset: int, length: int) -> None:
        with self._undo_log.lock:
            self._undo_log.save_allocated_ranges(self.descriptor, offset, offset + length)
            super().punch_hole(offset, length)

    def sync(self) -> None:
        with self._undo_log.lock:
            last_number = self._undo_log.begin_sync(self.descriptor)
        super().sync()
        with self._undo_log.lock:
            self._undo_log.finish_sync(last_number)

    def close(self) -> None:
        self._disk.release_undo_log(self._inode)
        super().close()


class Disk:
    def __init__(self, directory: Path, volatile: bool = False) -> None:
        self.directory = directory
        self.volatile = volatile
        self._quota_path = str(directory / QUOTA_FILE)
        self._sync_delay_path = str(directory / SYNC_DELAY_FILE)
        self._name_log = NameUndoLog(directory, directory / NAME_UNDO_DIRECTORY)
        self._data_logs: dict[int, DataUndoLog] = {}  # by inode
        self._open_counts: Counter[int] = Counter()  # by inode
        self._lock = threading.Lock()

    def is_over_quota(self) -> bool:
        return os.access(self._quota_path, os.F_OK)

    def wait_for_sync_delay(self) -> None:
        started_at = time.monotonic()
        while True:
            try:
                delay = float(os.readlink(self._sync_delay_path))
            except FileNotFoundError:
                return
            if (remaining := started_at + delay - time.monotonic()) <= 0:
                return
            time.sleep(min(remaining, _DELAY_POLL_SECONDS))

    def open_file(self, path: Path, create: bool = False, ignore_quota: bool = False) -> File:
        """Open `path` for reading and writing. Call `sync_directory` to make a creation durable.

        `ignore_quota` is for a caller that has reserved the space earlier.
        """
        if create and not path.exists():
            if not ignore_quota and self.is_over_quota():
                raise _create_quota_error(self)
            with self._record_change("create", path):
                descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o644)
        else:
            descriptor = os.open(path, os.O_RDWR)
        return (VolatileFile if self.volatile else File)(self, descriptor)

    def rename_file(self, path: Path, new_path: Path) -> None:
        """Rename `path`, and replace `new_path` if it exists."""
        with self._record_change("rename", new_path, path):
            path.replace(new_path)

    def remove_file(self, path: Path) -> None:
        """Remove `path` if it exists."""
        with suppress(FileNotFoundError), self._record_change("remove", path):
            path.unlink()

    def sync_path(self, path: Path) -> None:
        """Sync the file or the directory `path`."""
        try:
            with closing(self.open_file(path)) as file:
                file.sync()
        except IsADirectoryError:
            self.sync_directory(path)

    def create_directory(self, path: Path) -> None:
        """Create `path` and its parents, as far as they are missing."""
        if not path.is_dir():
            if path == self.directory:
                path.mkdir(parents=True, exist_ok=True)
                return
            self.create_directory(path.parent)
            with suppress(FileExistsError), self._record_change("create_directory", path):
                path.mkdir()

    def remove_directory(self, path: Path) -> None:
        """Remove `path` with its content, if it exists."""
        with suppress(FileNotFoundError):
            for child in list(path.iterdir()):
                (self.remove_directory if child.is_dir() else self.remove_file)(child)
            with self._record_change("remove_directory", path):
                path.rmdir()

    def sync_directory(self, path: Path) -> None:
        """Make the creations, renames and removals in the directory `path` durable."""
        self.wait_for_sync_delay()
        if not self.volatile:
            sync_directory(path)
            return
        last_number = self._name_log.get_last_number()
        sync_directory(path)
        for inode in self._name_log.commit_changes(path, last_number):
            self.acquire_undo_log(inode)
            self.release_undo_log(inode)  # this deletes it, if the inode has no name left

    def acquire_undo_log(self, inode: int) -> DataUndoLog:
        with self._lock:
            self._open_counts[inode] += 1
            if inode not in self._data_logs:
                directory = self.directory / DATA_UNDO_DIRECTORY / str(inode)
                self._data_logs[inode] = DataUndoLog(directory)
            return self._data_logs[inode]

    def release_undo_log(self, inode: int) -> None:
        with self._lock:
            self._open_counts[inode] -= 1
            if not self._open_counts[inode]:
                del self._open_counts[inode]
                self._data_logs.pop(inode).close()

    def _record_change(
        self, action: NameAction, path: Path, old_path: Path | None = None
    ) -> AbstractContextManager[None]:
        if not self.volatile:
            return nullcontext()
        return self._name_log.record_change(action, path, old_path)


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def run_syncs(syncs: Iterable[Callable[[], None]]) -> None:
    """Call `syncs` concurrently, so that their latencies do not add up. Raise the first error."""
    with ThreadPoolExecutor(_MAX_CONCURRENT_SYNCS) as executor:
        for future in list(map(executor.submit, syncs)):
            future.result()


def replace_file(path: Path, data: bytes, durable: bool = True) -> None:
    """Replace the content of `path` atomically."""
    with open_replacement(path, durable) as stream:
        stream.write(data)


@contextmanager
def open_replacement(path: Path, durable: bool = True) -> Iterator[BinaryIO]:
    """Yield a stream whose content replaces that of `path` atomically at the end."""
    temporary_path = path.with_name(f".{path.name}.{os.getpid()}.tmp")
    with temporary_path.open("wb") as stream:
        yield stream
        if durable:
            stream.flush()
            os.fsync(stream.fileno())
    temporary_path.replace(path)
    if durable:
        sync_directory(path.parent)


def _create_quota_error(disk: Disk) -> OSError:
    return OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(disk.directory))
