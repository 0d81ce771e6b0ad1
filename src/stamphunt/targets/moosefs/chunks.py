"""Reads the chunk files of one chunkserver. A chunk's key is `<ID>_<version>` in hexadecimal."""

import contextlib
import errno
import os
import re
from collections.abc import Sequence
from pathlib import Path

import psutil

from stamphunt.targets.directory import DirectoryReplicaFile
from stamphunt.targets.protocol import ReplicaFile, ReplicaUnavailableError

_HEADER_SIZE = 8192  # the chunk's identity, and a checksum for each 64 KiB
_SUBDIRECTORY_COUNT = 256
_CHUNK_NAME = re.compile(r"chunk_([0-9A-F]{16})_[0-9A-F]{8}\.mfs")
_OPEN_ATTEMPTS = 3


class MooseChunkReader:
    """A chunk's subdirectory does not follow from its ID, so the reader keeps an index.

    The file is renamed with each new version. If the key's version is absent, the latest is read.
    """

    def __init__(self, directories: Sequence[Path]) -> None:
        self._directories = directories
        self._paths: dict[str, Path] = {}  # by chunk ID

    def open_file(self, path: str) -> ReplicaFile:
        raise FileNotFoundError(errno.ENOENT, "a chunkserver holds no whole files", path)

    def list_extents(self, keys: Sequence[str]) -> list[str]:
        paths = self._get_current_paths(keys)
        return [key for key in keys if _get_chunk_id(key) in paths]

    def open_extent(self, key: str) -> DirectoryReplicaFile:
        for _ in range(_OPEN_ATTEMPTS):
            if path := self._get_current_paths([key]).get(_get_chunk_id(key)):
                with contextlib.suppress(FileNotFoundError):  # renamed since the listing
                    return DirectoryReplicaFile(path, _HEADER_SIZE)
        raise FileNotFoundError(errno.ENOENT, "no such chunk", f"chunk_{key}.mfs")

    def _get_current_paths(self, keys: Sequence[str]) -> dict[str, Path]:
        paths = self._paths
        for key in keys:
            path = paths.get(_get_chunk_id(key))
            if path is None or path.name != f"chunk_{key}.mfs" or not os.path.exists(path):
                paths = self._paths = self._list_chunk_files()
                break
        return paths

    def _list_chunk_files(self) -> dict[str, Path]:
        if not self._directories:
            raise ReplicaUnavailableError(
                "the chunkserver is not in target.chunkservers, and target.chunk_directories is "
                "empty"
            )
        matches = []
        for directory in self._directories:
            for number in range(_SUBDIRECTORY_COUNT):
                subdirectory = directory / f"{number:02X}"
                try:
                    names = os.listdir(subdirectory)
                except OSError as error:
                    raise ReplicaUnavailableError(
                        f"chunk directory {subdirectory} is not available: {error.strerror}"
                    ) from error
                matches += [
                    (match[0], match[1], subdirectory)
                    for match in map(_CHUNK_NAME.fullmatch, names)
                    if match
                ]
        return {chunk_id: parent / name for name, chunk_id, parent in sorted(matches)}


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


def _get_chunk_id(key: str) -> str:
    return key.partition("_")[0]
