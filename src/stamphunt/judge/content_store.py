"""A directory of immutable files, each named by the hash of its content.

Nothing here is synced: every file can be fetched or computed again, and is verified before use.
"""

import os
import re
import secrets
from collections.abc import Iterable
from pathlib import Path

import xxhash

from stamphunt.journal.blobs import hash_file
from stamphunt.judge.protocol import StoredFile

_DIGEST_PATTERN = re.compile("[0-9a-f]{32}")


class DamagedFileError(Exception):
    """A derived file is missing, or does not match its checksum."""

    def __init__(self, message: str, file: StoredFile | None = None) -> None:
        super().__init__(message)
        self.file = file


def describe_file(path: Path) -> StoredFile:
    return StoredFile(*hash_file(path))


class ContentStore:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def get_path(self, digest: str) -> Path:
        if not _DIGEST_PATTERN.fullmatch(digest):
            raise DamagedFileError(f"{digest=} is not 32 hexadecimal digits")
        return self.directory / digest

    def create_temporary_path(self) -> Path:
        return self.directory / f"{secrets.token_hex(8)}.tmp"

    def add_bytes(self, data: bytes) -> StoredFile:
        file = StoredFile(xxhash.xxh3_128_hexdigest(data), len(data))
        path = self.create_temporary_path()
        path.write_bytes(data)
        path.replace(self.get_path(file.digest))
        return file

    def add_link(self, source: Path) -> StoredFile:
        """Add a hard link to `source`, which must never change."""
        file = describe_file(source)
        path = self.get_path(file.digest)
        path.unlink(missing_ok=True)
        os.link(source, path)
        return file

    def add_download(self, path: Path, expected: StoredFile, actual: StoredFile) -> None:
        """Move the temporary file `path`, which `actual` describes, into the store."""
        if actual != expected:
            path.unlink()
            raise DamagedFileError(f"the copy of {expected.digest} does not match its checksum")
        path.replace(self.get_path(expected.digest))

    def read_bytes(self, file: StoredFile) -> bytes:
        path = self.get_path(file.digest)
        try:
            data = path.read_bytes()
        except FileNotFoundError:
            raise DamagedFileError(f"{path} is missing", file) from None
        if xxhash.xxh3_128_hexdigest(data) != file.digest:
            raise DamagedFileError(f"{path} does not match its checksum", file)
        return data

    def has_file(self, file: StoredFile, verify: bool = True) -> bool:
        """Without `verify`, compare only the size."""
        path = self.get_path(file.digest)
        try:
            return describe_file(path) == file if verify else path.stat().st_size == file.size
        except OSError:
            return False

    def delete_files(self, names: Iterable[str]) -> None:
        for name in names:
            (self.directory / name).unlink(missing_ok=True)
