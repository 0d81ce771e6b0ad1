"""A server's replicas of directories and their files. All methods block, and raise OSError."""

import os
import shutil
import stat
from collections.abc import Iterable
from contextlib import closing, suppress
from pathlib import Path

from stamphunt.filestore.data_files import FILES_DIRECTORY
from stamphunt.filestore.sparse_files import NO_SPACE_ERRORS
from stamphunt.filestore.topology import GroupTopology
from stamphunt.filestore.tree.messages import EntryType, FileUpdate
from stamphunt.runtime.disk import FALLOC_FL_KEEP_SIZE, Disk, call_fallocate
from stamphunt.runtime.undo_data import find_data_ranges

_RESERVE_FILE = "reserved-space"
RESERVED_SPACE_BYTES = 2 << 20


class FileTree:
    def __init__(self, disk: Disk, topology: GroupTopology) -> None:
        self._disk = disk
        self._topology = topology
        self._root = disk.directory / FILES_DIRECTORY
        self._has_reserve = False
        self._unsynced_paths: set[Path] = set()  # of files and directories

    def read_attributes(self, path: str) -> FileUpdate:
        """Return the type and the size of `path`."""
        try:
            status = os.stat(f"{self._root}/{path}")
        except (FileNotFoundError, NotADirectoryError):
            return FileUpdate(path, EntryType.ABSENT)
        if stat.S_ISDIR(status.st_mode):
            return FileUpdate(path, EntryType.DIRECTORY)
        return FileUpdate(path, EntryType.FILE, status.st_size)

    def read_entry(self, path: str) -> FileUpdate:
        """Return the update that makes `path` on any replica what it is here."""
        entry = self.read_attributes(path)
        if entry.entry_type is not EntryType.FILE:
            return entry
        with (self._root / path).open("rb", buffering=0) as stream:
            writes = [
                (start, os.pread(stream.fileno(), end - start, start))
                for start, end in find_data_ranges(stream.fileno(), 0, entry.size)
            ]
        return FileUpdate(path, EntryType.FILE, entry.size, writes, is_complete=True)

    def read_bytes(self, path: str, offset: int, length: int) -> bytes:
        with (self._root / path).open("rb", buffering=0) as stream:
            return os.pread(stream.fileno(), length, offset)

    def list_directory(self, path: str) -> list[str]:
        return sorted(os.listdir(self._root / path))

    def list_subtree(self, path: str) -> list[str]:
        """Return `path` and everything below it, parents first. Thread-safe."""
        paths = [path]
        for directory, subdirectories, files in os.walk(self._root / path):
            prefix = Path(directory).relative_to(self._root)
            paths += (f"{prefix}/{name}" for name in subdirectories + files)
        return paths

    def list_paths(self, group_index: int) -> list[str]:
        """Return all directories and files of the group. Thread-safe."""
        directory = self._topology.layout.directory
        with os.scandir(self._root / directory) as entries:
            tops = [f"{directory}/{entry.name}" for entry in entries if entry.is_dir()]
        tops = [top for top in tops if self._topology.get_path_group(top) == group_index]
        return [path for top in tops for path in self.list_subtree(top)]

    def has_space(self, updates: Iterable[FileUpdate]) -> bool:
        return (size := count_needed_bytes(updates)) == 0 or self.has_free_bytes(size)

    def has_free_bytes(self, size: int) -> bool:
        """Return whether updates of `size` bytes fit, and a reserve in case the disk then fills."""
        disk = self._disk
        if (
            disk.is_over_quota()
            or shutil.disk_usage(disk.directory).free < size + RESERVED_SPACE_BYTES
        ):
            return False
        if not self._has_reserve:
            try:
                with closing(disk.open_file(disk.directory / _RESERVE_FILE, create=True)) as file:
                    file.allocate(0, RESERVED_SPACE_BYTES)
            except OSError as error:
                if error.errno not in NO_SPACE_ERRORS:
                    raise
                return False
            self._has_reserve = True
        return True

    def apply_updates(self, updates: Iterable[FileUpdate]) -> None:
        """May be repeated after an error."""
        for update in updates:
            try:
                self._apply_update(update)
            except OSError as error:
                if error.errno not in NO_SPACE_ERRORS:
                    raise
                self._release_reserve()
                self._apply_update(update)

    def take_unsynced_paths(self) -> set[Path]:
        paths, self._unsynced_paths = self._unsynced_paths, set()
        return paths

    def sync_path(self, path: Path) -> None:
        """Thread-safe. A path that has vanished was removed by a later record of the log."""
        with suppress(FileNotFoundError, NotADirectoryError):
            self._disk.sync_path(path)

    def _apply_update(self, update: FileUpdate) -> None:
        path = self._root / update.path
        stored_type = self.read_attributes(update.path).entry_type
        # Also if nothing changes: a killed process may have made the change without a sync.
        self._unsynced_paths.update(path.parents[: update.path.count("/")])
        if stored_type is not update.entry_type:
            if stored_type is EntryType.FILE:
                self._disk.remove_file(path)
            elif stored_type is EntryType.DIRECTORY:
                self._disk.remove_directory(path)
            else:
                self._apply_update(FileUpdate(os.path.dirname(update.path), EntryType.DIRECTORY))
        if update.entry_type is EntryType.DIRECTORY:
            self._disk.create_directory(path)
        elif update.entry_type is EntryType.FILE:
            self._unsynced_paths.add(path)
            with closing(self._disk.open_file(path, create=True, ignore_quota=True)) as file:
                if update.is_complete and file.get_size():
                    file.truncate(0)
                for offset, length in update.holes:
                    file.punch_hole(offset, length)
                for offset, data in update.writes:
                    file.write(offset, data)
                if file.get_size() != update.size:
                    file.truncate(update.size)
                for offset, length in update.allocations:
                    call_fallocate(file.descriptor, FALLOC_FL_KEEP_SIZE, offset, length)

    def _release_reserve(self) -> None:
        self._has_reserve = False
        with suppress(FileNotFoundError):
            os.truncate(self._disk.directory / _RESERVE_FILE, 0)


def count_needed_bytes(updates: Iterable[FileUpdate]) -> int:
    """Estimate the space that `updates` allocate. It is 0 only if they need none."""
    return sum(
        1
        + sum(len(data) for _, data in update.writes)
        + sum(length for _, length in update.allocations)
        for update in updates
        if update.needs_space
    )
