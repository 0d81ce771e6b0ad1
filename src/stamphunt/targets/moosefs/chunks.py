"""Reads the chunk files of one chunkserver. A chunk's key is `<ID>_<version>` in hexadecimal."""

import contextlib
import errno
import os
import re
import threading
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

import psutil

from stamphunt.targets.directory import read_cached_range
from stamphunt.targets.directory_listing import DirectoryListing
from stamphunt.targets.extents import RejectedRange
from stamphunt.targets.moosefs.chunk_format import HEADER_SIZE, ChunkFile, iterate_rejected_ranges
from stamphunt.targets.protocol import ReplicaFile, ReplicaUnavailableError

Result = TypeVar("Result")

_SUBDIRECTORY_COUNT = 256
_CHUNK_NAME = re.compile(r"chunk_([0-9A-F]{16})_([0-9A-F]{8})\.mfs")


class MooseChunkReader:
    """A chunk's subdirectory does not follow from its ID, so the reader keeps their listings.

    The file is renamed with each new version. If the key's version is absent, the latest is read.
    """

    def __init__(self, directories: Sequence[Path]) -> None:
        self._subdirectories = [
            DirectoryListing(directory / f"{number:02X}", _parse_versions)
            for directory in directories
            for number in range(_SUBDIRECTORY_COUNT)
        ]
        self._lock = threading.Lock()

    def open_file(self, path: str) -> ReplicaFile:
        raise FileNotFoundError(errno.ENOENT, "a chunkserver holds no whole files", path)

    def list_extents(self, keys: Sequence[str]) -> list[str]:
        if not all(map(self._find_exact_path, keys)):
            self._refresh_listings(keys)
        return [key for key in keys if self._get_listed_path(key)]

    def open_extent(self, key: str) -> ChunkFile:
        return self._access_chunk(key, ChunkFile)

    def read_cached_extent(self, key: str, offset: int, length: int) -> bytes:
        position = HEADER_SIZE + offset
        return self._access_chunk(key, lambda path: read_cached_range(path, position, length))

    def describe_rejection(self, key: str) -> str:
        """MooseFS serves only a file with the master's version, whatever its bytes are."""
        try:
            name = self._access_chunk(key, lambda path: path.name)
        except FileNotFoundError:
            return ""
        is_current = name == f"chunk_{key}.mfs"
        return "" if is_current else f"the chunk file {name}, but the master lists chunk {key}"

    def iterate_rejected_ranges(self, key: str, is_cached: bool) -> Iterator[RejectedRange]:
        with contextlib.suppress(FileNotFoundError):
            yield from iterate_rejected_ranges(self._access_chunk(key, Path), is_cached)

    def _access_chunk(self, key: str, access_file: Callable[[Path], Result]) -> Result:
        path = self._find_exact_path(key)
        while True:
            if path is not None:
                with contextlib.suppress(FileNotFoundError):  # renamed since the listing
                    return access_file(path)
            self._refresh_listings([key])
            path, absent_path = self._get_listed_path(key), path
            if path in (None, absent_path):
                raise FileNotFoundError(errno.ENOENT, "no such chunk", f"chunk_{key}.mfs")

    def _find_exact_path(self, key: str) -> Path | None:
        """Return the file with the key's version, if it is where the chunk was last listed."""
        listed_path = self._get_listed_path(key)
        if listed_path and os.path.exists(path := listed_path.with_name(f"chunk_{key}.mfs")):
            return path
        return None

    def _get_listed_path(self, key: str) -> Path | None:
        chunk_id = int(key.partition("_")[0], 16)
        files = [
            (version, subdirectory.path)
            for subdirectory in self._subdirectories
            if (version := subdirectory.entries.get(chunk_id)) is not None
        ]
        if not files:
            return None
        version, parent = max(files)
        return parent / f"chunk_{chunk_id:016X}_{version:08X}.mfs"

    def _refresh_listings(self, keys: Sequence[str]) -> None:
        """A directory that fails matters only if one of `keys` is in no other."""
        if not self._subdirectories:
            raise ReplicaUnavailableError(
                "the chunkserver is not in target.chunkservers, and target.chunk_directories is "
                "empty"
            )
        problem = ""
        with self._lock:
            for item in self._subdirectories:
                try:
                    item.refresh()
                except OSError as error:
                    item.clear_listing()
                    problem = problem or f"{item.path} is not available: {error.strerror}"
            if problem and not all(map(self._find_exact_path, keys)):
                raise ReplicaUnavailableError(f"chunk directory {problem}")


def _parse_versions(names: list[str]) -> dict[int, int]:
    """Return the latest version by chunk ID."""
    matches = filter(None, map(_CHUNK_NAME.fullmatch, sorted(names)))
    return {int(match[1], 16): int(match[2], 16) for match in matches}


def list_locked_directories(server_name: str) -> set[Path]:
    """Return the chunk directories of the local process that listens on `server_name`.

    A chunkserver keeps a file named `.lock` open in each. Empty if the process is not visible.
    """
    host, _, port = server_name.rpartition(":")
    addresses = {(host, int(port)), ("0.0.0.0", int(port))}
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error, OSError):
            if process.name() == "mfschunkserver" and any(
                connection.status == psutil.CONN_LISTEN and connection.laddr in addresses
                for connection in process.net_connections("tcp4")
            ):
                paths = [Path(file.path) for file in process.open_files()]
                return {path.parent for path in paths if path.name == ".lock"}
    return set()
