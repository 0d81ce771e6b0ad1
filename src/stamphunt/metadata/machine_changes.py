"""Exposes a copy of etcd that lacks even one change that a machine's processes have acted on.

Each of their transactions also rewrites the machine's key, on condition that this key has at least
the version in the machine's files. So no later change can conceal the loss.
"""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import MetadataStore
from stamphunt.metadata.version_file import MetadataDamagedError, VersionFile
from stamphunt.model.output_files import CHANGE_VERSIONS_DIRECTORY

_MAX_SYNC_WAIT_SECONDS = 0.5  # a stalled disk must not block a failover


class MachineChanges:
    def __init__(self, machine_directory: Path, machine_name: str, process_name: str) -> None:
        self.key = f"changes/{machine_name}"  # a continuation may change the machine's index
        self._directory = machine_directory / CHANGE_VERSIONS_DIRECTORY
        self._own_file = VersionFile(self._directory / process_name)
        self._version = self._saved_version = 0
        self._executor = ThreadPoolExecutor(1)

    def read_version(self) -> int:
        """Return the highest version of `key` that a process has recorded, or 0."""
        try:
            paths = self._directory.iterdir()
            return max((VersionFile(path).read_version() for path in paths), default=0)
        except OSError:
            return 0

    async def record_version(self, version: int) -> None:
        """Call it after the commit, and before anything acts on the change."""
        self._version = max(version, self._version)
        sync = asyncio.get_running_loop().run_in_executor(self._executor, self._save_version)
        await asyncio.wait([sync], timeout=_MAX_SYNC_WAIT_SECONDS)

    async def check_store(self, metadata: MetadataStore) -> None:
        """Wait out an outage. Raises MetadataDamagedError."""
        if version := self.read_version():
            entry = await retry_until_available(lambda: metadata.get(self.key))
            if entry is None or entry.version < version:
                raise self.create_error(version)

    def create_error(self, lost_version: int) -> MetadataDamagedError:
        cause = f"it lacks version {lost_version}, which {self._directory} records"
        return MetadataDamagedError("the metadata store", f"it has lost changes: {cause}")

    def _save_version(self) -> None:
        if (version := self._version) > self._saved_version:
            with contextlib.suppress(OSError):
                self._directory.mkdir(exist_ok=True)
            self._own_file.record_version(version)
            self._own_file.sync_version(parent_count=0 if self._saved_version else 2)
            self._saved_version = version
