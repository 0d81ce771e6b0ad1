"""The embedded metadata store.

One process owns the file and serves it to the others (`metadata.remote`). If every node opened the
file, a node that is paused while it holds SQLite's write lock would block all the others.
"""

import asyncio
import sqlite3
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from stamphunt.metadata.store import ABSENT, Entry, MetadataUnavailableError

T = TypeVar("T")

_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA user_version = 1;
CREATE TABLE IF NOT EXISTS entries (
    version INTEGER PRIMARY KEY AUTOINCREMENT, key TEXT UNIQUE NOT NULL, value BLOB NOT NULL
);
"""


class SqliteStore:
    """Concurrent changes share one transaction. Reads see the last commit and do not wait."""

    def __init__(self, path: Path) -> None:
        self._writer = sqlite3.connect(path, check_same_thread=False)
        self._writer.executescript(_SCHEMA)
        self._reader = sqlite3.connect(path)
        self._executor = ThreadPoolExecutor(1)
        self._queue: list[tuple[Callable[[], Any], asyncio.Future[Any]]] = []
        self._commit_task: asyncio.Task[None] | None = None

    async def get(self, key: str) -> Entry | None:
        return _select_entry(self._reader, key)

    async def get_prefix(self, prefix: str) -> dict[str, Entry]:
        query = "SELECT key, value, version FROM entries WHERE key >= ? AND key < ? ORDER BY key"
        rows = self._reader.execute(query, (prefix, prefix + "\U0010ffff"))
        return {key: Entry(value, version) for key, value, version in rows}

    async def compare_and_swap(self, key: str, expected_version: int, value: bytes) -> int | None:
        def swap_value() -> int | None:
            entry = _select_entry(self._writer, key)
            matches = (entry.version if entry else ABSENT) == expected_version
            return self._replace_value(key, value) if matches else None

        return await self._submit_change(swap_value)

    async def put(self, key: str, value: bytes) -> None:
        await self._submit_change(lambda: self._replace_value(key, value))

    async def delete(self, key: str) -> None:
        query = "DELETE FROM entries WHERE key = ?"
        await self._submit_change(lambda: self._writer.execute(query, (key,)).rowcount)

    def close(self) -> None:
        self._executor.shutdown()
        self._reader.close()
        self._writer.close()

    def _replace_value(self, key: str, value: bytes) -> int | None:
        query = "REPLACE INTO entries (key, value) VALUES (?, ?)"
        return self._writer.execute(query, (key, value)).lastrowid

    def _submit_change(self, change: Callable[[], T]) -> asyncio.Future[T]:
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._queue.append((change, future))
        if self._commit_task is None or self._commit_task.done():
            self._commit_task = asyncio.create_task(self._commit_queue())
        return future

    async def _commit_queue(self) -> None:
        loop = asyncio.get_running_loop()
        while self._queue:
            batch, self._queue = self._queue, []
            changes = [change for change, _ in batch]
            try:
                results = await loop.run_in_executor(self._executor, self._commit_changes, changes)
            except sqlite3.OperationalError as error:
                for _, future in batch:
                    if not future.done():
                        future.set_exception(MetadataUnavailableError(f"SQLite: {error}"))
                continue
            for (_, future), result in zip(batch, results, strict=True):
                if not future.done():
                    future.set_result(result)

    def _commit_changes(self, changes: list[Callable[[], Any]]) -> list[Any]:
        with self._writer:
            return [change() for change in changes]


def _select_entry(database: sqlite3.Connection, key: str) -> Entry | None:
    rows = database.execute("SELECT value, version FROM entries WHERE key = ?", (key,)).fetchall()
    return Entry(*rows[0]) if rows else None
