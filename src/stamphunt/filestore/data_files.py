"""A server's replicas: plain sparse files. All methods block, and raise OSError."""

import errno
import os
from collections.abc import Iterable, Iterator

import numpy as np

from stamphunt.filestore.messages import Extent, Write
from stamphunt.filestore.topology import GroupTopology
from stamphunt.model.layout import BLOCK_MASK, FILE_SHIFT, make_address
from stamphunt.runtime.disk import Disk, File

FILES_DIRECTORY = "files"
NO_SPACE_ERRORS = errno.ENOSPC, errno.EDQUOT


class DataFiles:
    def __init__(self, disk: Disk, topology: GroupTopology, group_indexes: list[int]) -> None:
        self._disk = disk
        self._topology = topology
        self._layout = topology.layout
        self._root = disk.directory / FILES_DIRECTORY
        self._files: dict[int, File] = {}
        self._unsynced_files: set[File] = set()
        self._file_indexes = [
            file_index
            for file_index in range(self._layout.file_count + 1)
            if any(topology.has_chunk_of_file(group, file_index) for group in group_indexes)
        ]
        self.block_size = self._layout.block_size

    def create_files(self) -> None:
        """Durably create each file of which the server holds a chunk, at its full size."""
        directory = self._root / self._layout.directory
        self._disk.create_directory(directory)
        for file_index in self._file_indexes:
            file = self._get_file(file_index, create=True)
            file.truncate(self._layout.file_size)
        for file in self._files.values():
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

    def select_differences(self, writes: Iterable[Write]) -> Iterator[Write]:
        """Yield the runs of blocks that differ from the stored ones."""
        size = self.block_size
        for address, data in writes:
            stored = self.read_blocks(address, len(data) // size)
            if stored == data:
                continue
            if len(data) == size:
                yield address, data
                continue
            words = np.frombuffer(stored, np.uint64) != np.frombuffer(data, np.uint64)
            differs = words.reshape(-1, size // 8).any(axis=1)
            edges = np.flatnonzero(np.diff(differs, prepend=False, append=False)).tolist()
            for start, end in zip(edges[::2], edges[1::2], strict=True):
                yield address + start, data[start * size : end * size]

    def take_unsynced_files(self) -> set[File]:
        files, self._unsynced_files = self._unsynced_files, set()
        return files

    def list_extents(self, group_index: int) -> list[Extent]:
        """Return the group's extents that are not holes, as of the last sync. Thread-safe."""
        extents: list[Extent] = []
        for file_index in self._file_indexes:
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

    def _find_data(self, file_index: int) -> Iterator[tuple[int, int]]:
        with (self._root / self._layout.get_path(file_index)).open("rb", buffering=0) as stream:
            end = 0
            while True:
                try:
                    start = stream.seek(end, os.SEEK_DATA)
                except OSError as error:
                    if error.errno == errno.ENXIO:
                        return
                    raise
                end = stream.seek(start, os.SEEK_HOLE)
                yield start, end

    def _get_file(self, file_index: int, create: bool = False) -> File:
        file = self._files.get(file_index)
        if file is None:
            path = self._root / self._layout.get_path(file_index)
            file = self._files[file_index] = self._disk.open_file(path, create)
            # Readahead would fill the page cache with holes, and make small writes slower.
            os.posix_fadvise(file.descriptor, 0, 0, os.POSIX_FADV_RANDOM)
        return file


def split_blocks(writes: Iterable[Write], block_size: int) -> Iterator[Write]:
    """Yield one write per block."""
    for address, data in writes:
        for index in range(len(data) // block_size):
            yield address + index, data[index * block_size : (index + 1) * block_size]
