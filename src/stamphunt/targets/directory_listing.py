"""The entries of a large directory, which is listed again only after a change."""

import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Generic, TypeVar

Entries = TypeVar("Entries")

_SECOND_NS = 10**9
_KERNEL_TICK_NS = 20 * 10**6  # twice the longest period of the clock for file times


class DirectoryListing(Generic[Entries]):
    """`entries` is `parse_names` of the last listing, which may repeat a name. Not thread-safe."""

    def __init__(self, path: Path, parse_names: Callable[[list[str]], Entries]) -> None:
        self.path = path
        self.entries = parse_names([])
        self._parse_names = parse_names
        self._listed_state: tuple[int, int] | None = None

    def refresh(self) -> None:
        """List the directory again, unless its inode and its change time prove it unchanged."""
        begin_ns, state = time.time_ns(), self._read_state()
        if state == self._listed_state:
            return
        names = os.listdir(self.path)
        if self._read_state() != state:  # a listing can miss a file that is renamed meanwhile
            names += os.listdir(self.path)
        self.entries = self._parse_names(names)
        # A further change within the same tick of the file system's clock leaves the state equal.
        tick_ns = _KERNEL_TICK_NS + (0 if state[1] % _SECOND_NS else _SECOND_NS)
        self._listed_state = state if begin_ns > state[1] + tick_ns else None

    def clear_listing(self) -> None:
        self.entries, self._listed_state = self._parse_names([]), None

    def _read_state(self) -> tuple[int, int]:
        status = os.stat(self.path)
        return status.st_ino, status.st_ctime_ns
