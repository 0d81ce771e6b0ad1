"""Detects a metadata store that has gone back in time, such as one that lost its log."""

import contextlib
import os
from pathlib import Path

from stamphunt.model.errors import ConfigurationError


class MetadataDamagedError(ConfigurationError):
    def __init__(self, store_name: str, cause: str) -> None:
        super().__init__(
            f"{store_name} is damaged: {cause}. The history cannot be located without it, so "
            "restore a complete copy. `stamphunt check` and `explain` do not need it"
        )


class VersionFile:
    """A file outside the store with a version that the store has made durable.

    It is written after the store's commit, so an outdated or empty file is only a weaker check.
    """

    def __init__(self, path: Path) -> None:
        self._path = path

    def record_version(self, version: int) -> None:
        with contextlib.suppress(OSError):
            descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o644)
            with open(descriptor, "wb", buffering=0) as stream:
                stream.write(b"%020d\n" % version)

    def sync_version(self, parent_count: int = 0) -> None:
        """Make the version, and `parent_count` directories above it, survive a power loss."""
        with contextlib.suppress(OSError):
            for path in self._path, *self._path.parents[:parent_count]:
                descriptor = os.open(path, os.O_RDONLY)
                try:
                    os.fdatasync(descriptor)
                finally:
                    os.close(descriptor)

    def read_version(self) -> int:
        """Return 0 if none is recorded."""
        try:
            return int(self._path.read_bytes())
        except (FileNotFoundError, ValueError):
            return 0

    def check_version(self, version: int, store_name: str) -> None:
        """Raise MetadataDamagedError if the store's `version` is older than the recorded one."""
        if version < (recorded := self.read_version()):
            raise MetadataDamagedError(
                store_name,
                f"it has lost changes: it is at version {version}, "
                f"but {self._path.name} records version {recorded}",
            )
