"""The directory changes that are not synced, for an emulated power loss.

As in a journaling file system, they become durable in order: the sync of a directory commits every
change up to the last one in that directory, and a power loss reverts a suffix of the rest. Each
change is recorded in its own file before it is made, with a hard link to the file that it removes.
"""

import os
import shutil
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random
from typing import Literal

from msgspec import DecodeError, Struct, json

NameAction = Literal["create", "rename", "remove", "create_directory", "remove_directory"]


class _NameChange(Struct, array_like=True):
    action: NameAction
    path: str  # relative to the data directory; the new name in a rename
    old_path: str = ""


class NameUndoLog:
    """One process per data directory may use it, from any thread."""

    def __init__(self, root: Path, directory: Path) -> None:
        self._root = root
        self._directory = directory
        self._lock = threading.Lock()
        self._changes: dict[int, _NameChange] | None = None  # by number, in order
        self._last_number = 0
        self._last_numbers: dict[Path, int] = {}  # by directory: its latest change

    @contextmanager
    def record_change(
        self, action: NameAction, path: Path, old_path: Path | None = None
    ) -> Iterator[None]:
        """Record the change that the body makes, unless the body raises."""
        change = _NameChange(action, str(path.relative_to(self._root)))
        if old_path is not None:
            change.old_path = str(old_path.relative_to(self._root))
        with self._lock:
            self._load_changes()
            number = self._last_number + 1
            try:
                self._get_link_path(number).unlink(missing_ok=True)
                if path.is_file():
                    os.link(path, self._get_link_path(number))
                (self._directory / str(number)).write_bytes(json.encode(change))
                yield
            except OSError:
                self._remove_record(number)
                raise
            self._add_change(number, change)

    def get_last_number(self, directory: Path) -> int:
        """Return the number up to which a sync of `directory` that starts now commits changes."""
        with self._lock:
            self._load_changes()
            return self._last_numbers.get(directory, 0)

    def commit_changes(self, last_number: int) -> list[int]:
        """Commit the changes up to `last_number`, and return the inodes that they unlinked."""
        inodes: list[int] = []
        while True:
            with self._lock:
                number = next(iter(self._load_changes()), None)
                if number is None or number > last_number:
                    return inodes
                with suppress(FileNotFoundError):
                    inodes.append(self._get_link_path(number).stat().st_ino)
                self._forget_change(number)

    def undo_changes(self, random: Random) -> None:
        """Revert all uncommitted changes, or a random suffix of them."""
        changes = list(self._load_changes().items())
        kept_count = random.choice([0, random.randint(0, len(changes))])
        for number, change in reversed(changes[kept_count:]):
            self._undo_change(change, self._get_link_path(number))

    def _undo_change(self, change: _NameChange, removed_file: Path) -> None:
        """A process may have been killed between the record and the change."""
        path = self._root / change.path
        if change.action == "create":
            path.unlink(missing_ok=True)
        elif change.action == "create_directory":
            with suppress(FileNotFoundError):
                shutil.rmtree(path)
        elif change.action == "remove_directory":
            path.mkdir(parents=True, exist_ok=True)
        elif change.action == "rename" and not (self._root / change.old_path).exists():
            with suppress(FileNotFoundError):
                path.rename(self._root / change.old_path)
        if removed_file.exists() and not path.exists():
            path.parent.mkdir(parents=True, exist_ok=True)
            os.link(removed_file, path)

    def _load_changes(self) -> dict[int, _NameChange]:
        if self._changes is None:
            self._directory.mkdir(parents=True, exist_ok=True)
            self._changes = {}
            for number in sorted(map(int, filter(str.isdigit, os.listdir(self._directory)))):
                with suppress(DecodeError):  # the process was killed before the change
                    record = (self._directory / str(number)).read_bytes()
                    self._add_change(number, json.decode(record, type=_NameChange))
        return self._changes

    def _add_change(self, number: int, change: _NameChange) -> None:
        self._load_changes()[number] = change
        self._last_number = number
        self._last_numbers |= dict.fromkeys(self._list_directories(change), number)

    def _list_directories(self, change: _NameChange) -> set[Path]:
        return {(self._root / path).parent for path in (change.path, change.old_path) if path}

    def _forget_change(self, number: int) -> None:
        for directory in self._list_directories(self._load_changes().pop(number)):
            if self._last_numbers.get(directory) == number:
                del self._last_numbers[directory]
        self._remove_record(number)

    def _remove_record(self, number: int) -> None:
        (self._directory / str(number)).unlink(missing_ok=True)
        self._get_link_path(number).unlink(missing_ok=True)

    def _get_link_path(self, number: int) -> Path:
        return self._directory / f"{number}.removed"
