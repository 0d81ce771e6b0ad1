"""A server's replicas: plain sparse files. All methods block, and raise OSError."""

import errno
import os
from collections.abc import Iterable, Iterator
from contextlib import closing
from pathlib import Path

import numpy as np

from stamphunt.filestore.messages import Extent, Write
from stamphunt.filestore.topology import GroupTopology
from stamphunt.model.layout import BLOCK_MASK, FILE_SHIFT, make_address
from stamphunt.runtime.disk import Disk, File
from stamphunt.runtime.undo_data import find_data_ranges

FILES_DIRECTORY = "files"
NO_SPACE_ERRORS = errno.ENOSPC, errno.EDQUOT


class DataFiles:
    def __init__(self, disk: Disk, topology: GroupTopology) -> None:
        self._disk = disk
        self._topology = topology
        self._layout = topology.layout
        self._root = disk.directory / FILES_DIRECTORY
        self._files: dict[int, File] = {}
        self._unsynced_files: set[File] = set()
        self.block_size = self._layout.block_size
        self.differing_block_count = 0  # found by `select_differences`

    def create_files(self, group_indexes: list[int]) -> None:
        """Durably create each file that has a chunk in the groups, at full size. Thread-safe."""
        directory = self._root / self._layout.directory
        self._disk.create_directory(directory)
        for file_index in set().union(*map(self._topology.list_file_indexes, group_indexes)):
            with closing(self._disk.open_file(self._get_path(file_index), create=True)) as file:
                file.truncate(self._layout.file_size)
                file.sync()
        for path in directory, self._root, self._disk.directory:
            self._disk.sync_directory(path)

    def read_blocks(self, address: int, block_count: int) -> bytes:
        length = block_count * self.block_size
        file = self._get_file(address >> FILE_SHIFT)
        data = file.read((address & BLOCK_MASK) * self.block_size, length)
        if len(data) < length:
            path = self._layout.get_path(address >> FILE_SHIFT)
            raise OSError(errno.EIO, f"the file ends before block {address & BLOCK_MASK}", path)
        return data

    def write_blocks(self, address: int, data: bytes) -> None:
        file = self._get_file(address >> FILE_SHIFT)
        file.write((address & BLOCK_MASK) * self.block_size, data)
        self._unsynced_files.add(file)

    def reserve_blocks(self, address: int, block_count: int) -> bool:
        """Return whether a write of the extent is now safe from a full disk."""
        file = self._get_file(address >> FILE_SHIFT)
        offset, length = (address & BLOCK_MASK) * self.block_size, block_count * self.block_size
        # A full XFS fails to allocate even a range that has no hole.
        if os.lseek(file.descriptor, offset, os.SEEK_HOLE) >= offset + length:
            return True
        try:
            file.allocate(offset, length)
        except OSError as error:
            if error.errno not in NO_SPACE_ERRORS:
                raise
            return False
        return True

    def find_unreservable(self, extents: Iterable[Extent]) -> list[int]:
        """Reserve the extents, and return the indexes of those for which there is no space."""
        return [index for index, extent in enumerate(extents) if not self.reserve_blocks(*extent)]

    def free_blocks(self, address: int, block_count: int) -> None:
        """Turn an extent into a hole, unless the disk is too full to record that."""
        file = self._get_file(address >> FILE_SHIFT)
        self._unsynced_files.add(file)
        try:
            file.punch_hole((address & BLOCK_MASK) * self.block_size, block_count * self.block_size)
        except OSError as error:
            if error.errno not in NO_SPACE_ERRORS:
                raise

    def select_differences(self, writes: Iterable[Write]) -> list[Write]:
        """Return the runs of blocks that differ from the stored ones."""
        size = self.block_size
        differences = []
        for address, data in writes:
            stored = self.read_blocks(address, len(data) // size)
            if stored == data:
                continue
            if len(data) == size:
                differences.append((address, data))
                continue
            words = np.frombuffer(stored, np.uint64) != np.frombuffer(data, np.uint64)
            differs = words.reshape(-1, size // 8).any(axis=1)
            edges = np.flatnonzero(np.diff(differs, prepend=False, append=False)).tolist()
            for start, end in zip(edges[::2], edges[1::2], strict=True):
                differences.append((address + start, data[start * size : end * size]))
        for _, data in differences:
            self.differing_block_count += len(data) // size
        return differences

    def take_unsynced_files(self) -> set[File]:
        files, self._unsynced_files = self._unsynced_files, set()
        return files

    def list_extents(self, group_index: int) -> list[Extent]:
        """Return the group's extents that are not holes, as of the last sync. Thread-safe."""
        extents: list[Extent] = []
        for file_index in self._topology.list_file_indexes(group_index):
            for start, end in self._find_data(file_index):
                first, last = start // self.block_size, (end - 1) // self.block_size
                pieces = self._topology.split_extent(
                    make_address(file_index, first), last - first + 1
                )
                extents += (
                    p for p in pieces if self._topology.get_group_index(p[0]) == group_index
                )
        return extents

    def close(self) -> None:
        while self._files:
            self._files.popitem()[1].close()

    def _find_data(self, file_index: int) -> list[tuple[int, int]]:
        with self._get_path(file_index).open("rb", buffering=0) as stream:
            return list(find_data_ranges(stream.fileno(), 0, self._layout.file_size))

    def _get_path(self, file_index: int) -> Path:
        return self._root / self._layout.get_path(file_index)

    def _get_file(self, file_index: int) -> File:
        file = self._files.get(file_index)
        if file is None:
            file = self._files[file_index] = self._disk.open_file(self._get_path(file_index))
            # Readahead would fill the page cache with holes, and make small writes slower.
            os.posix_fadvise(file.descriptor, 0, 0, os.POSIX_FADV_RANDOM)
        return file


def split_blocks(writes: Iterable[Write], block_size: int) -> Iterator[Write]:
    """Yield one write per block."""
    for address, data in writes:
        for index in range(len(data) // block_size):
            yield address + index, data[index * block_size : (index + 1) * block_size]
