"""The journal's only access to its disk and to threads. The simulation replaces this class."""

import asyncio
import os
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

from stamphunt.runtime.disk import Disk, File, sync_directory

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

_THREAD_COUNT = 4


class Volume:
    """Names are paths relative to the journal's directory. All but the `run` methods block."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._directory = disk.directory / "journal"
        self._commit_executor = ThreadPoolExecutor(1)
        self._executor = ThreadPoolExecutor(_THREAD_COUNT)

    def run(self, function: Callable[[*Arguments], T], *arguments: *Arguments) -> asyncio.Future[T]:
        return asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)

    def run_commit(
        self, function: Callable[[*Arguments], T], *arguments: *Arguments
    ) -> asyncio.Future[T]:
        """Run on a thread that background work never occupies."""
        loop = asyncio.get_running_loop()
        return loop.run_in_executor(self._commit_executor, function, *arguments)

    def open_file(self, name: str, create: bool = False) -> File:
        path = self._directory / name
        if create:
            path.parent.mkdir(parents=True, exist_ok=True)
        return self._disk.open_file(path, create)

    def rename_file(self, name: str, new_name: str) -> None:
        os.replace(self._directory / name, self._directory / new_name)

    def sync_name(self, name: str) -> None:
        """Make the directory entries that lead to `name` durable."""
        for parent in (self._directory / name).relative_to(self._disk.directory).parents:
            sync_directory(self._disk.directory / parent)

    def remove_file(self, name: str) -> None:
        (self._directory / name).unlink(missing_ok=True)

    def remove_directory(self, name: str) -> None:
        shutil.rmtree(self._directory / name, ignore_errors=True)

    def list_directory(self, name: str) -> list[str]:
        try:
            return sorted(os.listdir(self._directory / name))
        except FileNotFoundError:
            return []
