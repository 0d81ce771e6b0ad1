"""The old content of the bytes that a file has not synced, for an emulated power loss.

Changes go straight to the file, as they would go to the page cache. Before each one, the pages
that it overwrites are appended to an undo file, which outlives the process. A sync deletes the
undo files that existed when it began. Per inode, one directory has those and a hard link to it.
"""

import errno
import os
import shutil
import struct
import threading
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from random import Random

from stamphunt.model.content import SECTOR_SIZE

_PAGE_SIZE = 4096
_LINK_NAME = "file"
_FILE_SIZE = struct.Struct("<Q")  # the header of an undo file
_RANGE = struct.Struct("<QQ")  # offset and length, followed by the old bytes
_MAX_RANGE_BYTES = 1 << 20


class DataUndoLog:
    """Shared by the open files of one inode. Hold `lock` during a call and its change."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._is_linked = False
        self._last_number = 0
        self._current_path: str | None = None
        self._saved_pages: set[int] = set()
        self._paths: list[str] = []
        self.lock = threading.Lock()

    def save_range(self, descriptor: int, offset: int, length: int) -> None:
        """Record the file's size, and the pages of a range that is about to change."""
        parts = []
        if self._current_path is None:
            self._link_inode(descriptor)
            self._last_number += 1
            self._current_path = f"{self._directory}/{self._last_number}"
            self._paths.append(self._current_path)
            parts.append(_FILE_SIZE.pack(os.fstat(descriptor).st_size))
        pages = range(offset // _PAGE_SIZE, -(-(offset + length) // _PAGE_SIZE))
        if not self._saved_pages.issuperset(pages):
            self._saved_pages.update(pages)
            old_data = os.pread(descriptor, len(pages) * _PAGE_SIZE, pages.start * _PAGE_SIZE)
            parts += _RANGE.pack(pages.start * _PAGE_SIZE, len(pages) * _PAGE_SIZE), old_data
            parts.append(bytes(len(pages) * _PAGE_SIZE - len(old_data)))
        if parts:
            with open(self._current_path, "ab") as stream:
                stream.write(b"".join(parts))

    def save_allocated_ranges(self, descriptor: int, start: int, end: int) -> None:
        """Like `save_range`, for a range that is about to become a hole or to be cut off."""
        self.save_range(descriptor, 0, 0)
        for first, last in find_data_ranges(descriptor, start, end):
            for offset in range(first, last, _MAX_RANGE_BYTES):
                self.save_range(descriptor, offset, min(_MAX_RANGE_BYTES, last - offset))

    def begin_sync(self, descriptor: int) -> list[str]:
        """Return the undo files that the sync makes obsolete, also those of killed processes."""
        self._link_inode(descriptor)
        self._current_path, self._saved_pages = None, set()
        return self._paths.copy()

    def finish_sync(self, paths: list[str]) -> None:
        for path in paths:  # oldest first, so that a kill leaves a suffix
            if path in self._paths:
                self._paths.remove(path)
                os.unlink(path)

    def close(self) -> None:
        """Delete the directory if the inode is synced, or has no other link."""
        try:
            is_deleted = (self._directory / _LINK_NAME).stat().st_nlink == 1
        except FileNotFoundError:
            is_deleted = self._is_linked
        if is_deleted or (self._is_linked and not self._paths):
            shutil.rmtree(self._directory, ignore_errors=True)

    def _link_inode(self, descriptor: int) -> None:
        if self._is_linked:
            return
        link = self._directory / _LINK_NAME
        # In a copy of a data directory, the link names another inode.
        if not link.exists() or link.stat().st_ino != os.fstat(descriptor).st_ino:
            shutil.rmtree(self._directory, ignore_errors=True)
            self._directory.mkdir(parents=True)
            # With `src_dir_fd`, Python calls linkat(2) with AT_SYMLINK_FOLLOW.
            with suppress(FileNotFoundError):  # the file has been deleted
                os.link(f"/proc/self/fd/{descriptor}", link, src_dir_fd=descriptor)
        numbers = _list_undo_numbers(self._directory)
        self._paths = [f"{self._directory}/{number}" for number in numbers]
        self._last_number = max(numbers, default=0)
        self._is_linked = True


def find_data_ranges(descriptor: int, start: int, end: int) -> Iterator[tuple[int, int]]:
    """Yield the byte ranges within [start, end) that are not holes."""
    while start < end:
        try:
            first = os.lseek(descriptor, start, os.SEEK_DATA)
        except OSError as error:
            if error.errno == errno.ENXIO:  # lseek(2): no data at or after the offset
                return
            raise
        if first >= end:
            return
        start = os.lseek(descriptor, first, os.SEEK_HOLE)
        yield first, min(start, end)


def undo_data_changes(directory: Path, random: Random) -> None:
    """Revert all unsynced sectors of one inode or a random share of them, and maybe its size."""
    if not (directory / _LINK_NAME).exists():
        return
    loss_probability = random.choice([1.0, random.random()])
    with (directory / _LINK_NAME).open("r+b", buffering=0) as stream:
        for number in reversed(_list_undo_numbers(directory)):
            records = (directory / str(number)).read_bytes()
            if len(records) < _FILE_SIZE.size:
                continue
            if random.random() < loss_probability:
                stream.truncate(*_FILE_SIZE.unpack_from(records))
            size = os.fstat(stream.fileno()).st_size
            for offset, old_data in reversed(_parse_ranges(records)):
                for start in range(0, min(len(old_data), size - offset), SECTOR_SIZE):
                    if random.random() < loss_probability:
                        sector = old_data[start : min(start + SECTOR_SIZE, size - offset)]
                        os.pwrite(stream.fileno(), sector, offset + start)


def _list_undo_numbers(directory: Path) -> list[int]:
    return sorted(int(name) for name in os.listdir(directory) if name != _LINK_NAME)


def _parse_ranges(records: bytes) -> list[tuple[int, bytes]]:
    """Return (offset, old bytes) of each complete record. The others were never acted on."""
    ranges = []
    position = _FILE_SIZE.size
    while position + _RANGE.size <= len(records):
        offset, length = _RANGE.unpack_from(records, position)
        position += _RANGE.size + length
        if position <= len(records):
            ranges.append((offset, records[position - length : position]))
    return ranges
