"""Immutable, checksummed, versioned files.

The files are recomputable, and each is verified before another process uses it. So a file is synced
only if it replaces the copy in memory: a write-back error is reported by nothing else, and would
change the mapped bytes once they leave the page cache.
"""

import mmap
import os
import struct
import uuid
from collections import deque
from collections.abc import Sequence
from pathlib import Path

import xxhash

FORMAT_VERSION = 2
# Version 1 differs only in that its manifests have no exclusive operations.
_READABLE_VERSIONS = (1, FORMAT_VERSION)
_MAGIC = b"SHJUDGE\0"
_HEADER = struct.Struct("<8sQQQ")  # magic, format version, body length, XXH3-64 of the body


class CorruptFileError(OSError):
    """A file of the index or of a checkpoint is damaged, absent or incompatible."""


def map_file(path: Path) -> memoryview:
    """Return the whole file, mapped read-only."""
    with path.open("rb") as stream:
        size = path.stat().st_size
        if size < _HEADER.size:
            raise CorruptFileError(f"{path} has size={size}, less than a header")
        return memoryview(mmap.mmap(stream.fileno(), size, access=mmap.ACCESS_READ))


def get_body(contents: memoryview) -> memoryview:
    return contents[_HEADER.size :]


def verify_contents(path: Path, contents: memoryview) -> None:
    magic, version, length, checksum = _HEADER.unpack_from(contents)
    if magic != _MAGIC or version not in _READABLE_VERSIONS:
        raise CorruptFileError(
            f"{path} has magic={magic!r} and format_version={version}, "
            f"expected {_MAGIC!r} and one of {_READABLE_VERSIONS}"
        )
    body = get_body(contents)
    if length != len(body) or checksum != xxhash.xxh3_64_intdigest(body):
        raise CorruptFileError(f"{path} does not match its length={length} and checksum")


def create_file(path: Path, parts: Sequence[memoryview], should_sync: bool = False) -> None:
    checksum = xxhash.xxh3_64()
    for part in parts:
        checksum.update(part)
    length = sum(part.nbytes for part in parts)
    with path.open("xb") as stream:
        stream.write(_HEADER.pack(_MAGIC, FORMAT_VERSION, length, checksum.intdigest()))
        stream.writelines(parts)
        if should_sync:
            stream.flush()
            os.fdatasync(stream.fileno())


class IndexDirectory:
    """Creates files in `directory`, and deletes those that the last checkpoint does not need."""

    def __init__(self, directory: Path | None) -> None:
        self.directory = directory
        self._checkpoint: set[Path] = set()
        self._released: set[Path] = set()  # used only by the last checkpoint
        self._obsolete: deque[tuple[Path, object]] = deque()
        if directory is not None:
            directory.mkdir(parents=True, exist_ok=True)

    def create_path(self, suffix: str) -> Path:
        """Return an unused name for `create_file`."""
        if self.directory is None:
            raise ValueError("cannot write a file with directory=None")
        return self.directory / f"{uuid.uuid4().hex}.{suffix}"

    def write_file(
        self, suffix: str, parts: Sequence[memoryview], should_sync: bool = False
    ) -> Path:
        create_file(path := self.create_path(suffix), parts, should_sync)
        return path

    def release_file(self, path: Path, mapping: object = None) -> None:
        """Schedule the deletion of `path`. Unmapping is slow too, so `mapping` lives until then."""
        if path in self._checkpoint:
            self._released.add(path)
        elif path.parent == self.directory:
            self._obsolete.append((path, mapping))

    def delete_obsolete_file(self) -> None:
        if self._obsolete:
            self._obsolete.popleft()[0].unlink(missing_ok=True)

    def set_checkpoint(self, paths: Sequence[Path]) -> None:
        """Keep `paths` until the next call. The last one is the manifest."""
        released, self._released = self._released, {paths[-1]}
        self._checkpoint = set(paths)
        for path in released:
            self.release_file(path)
        self.delete_obsolete_file()

    def close(self) -> None:
        """Drop the mappings of obsolete files. The caller deletes the directory."""
        self._obsolete.clear()
