"""Lets a history node save shards on its own disk, and hand out the saved files."""

import asyncio
import os
from pathlib import Path

from msgspec import Struct

from stamphunt.archive.saved_shard import SavedShard, stage_shard
from stamphunt.archive.shard_writer import write_shard
from stamphunt.journal.client import JournalClient
from stamphunt.judge.client import HistoryClient
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.method import Method, RemoteError

POLL_SECONDS = 1.0
_READ_BYTES = 4 << 20


class ArchiveError(RemoteError):
    """A history node cannot write or read a saved shard."""


class ShardArchive(Struct):
    directory: bytes  # on the history node
    file_names: list[str]  # relative to `directory`
    is_complete: bool  # no record is lost, judged or not
    position: int  # up to which it was saved


class ArchiveProgress(Struct):
    byte_count: int
    archive: ShardArchive | None = None  # once the shard is saved


# (shard, position): save the shard up to that position. Repeat the request to follow it.
SAVE_SHARD: Method[tuple[int, int], ArchiveProgress] = Method(
    "archive.save_shard", tuple[int, int], ArchiveProgress
)
# (shard, `position`, index into `file_names`, offset). An empty reply is the end of the file.
READ_SAVED_FILE: Method[tuple[int, int, int, int], bytes] = Method(
    "archive.read_file", tuple[int, int, int, int], bytes
)


def _list_files(directory: Path) -> list[Path]:
    return sorted(Path(parent, name) for parent, _, names in os.walk(directory) for name in names)


class ArchiveService:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._tasks: dict[int, asyncio.Task[ShardArchive]] = {}  # by shard
        self._positions: dict[int, int] = {}
        self._byte_count = 0
        context.network.register(SAVE_SHARD, lambda request, _: self._follow_saving(*request))
        context.network.register(READ_SAVED_FILE, lambda request, _: self._read_file(*request))

    async def _follow_saving(self, shard: int, position: int) -> ArchiveProgress:
        if position > self._positions.get(shard, -1):
            self._positions[shard] = position
            saving = self._save_shard(shard, position, self._tasks.get(shard))
            self._tasks[shard] = asyncio.create_task(saving)
        task = self._tasks[shard]
        await asyncio.wait([task], timeout=POLL_SECONDS)
        is_saved = task.done() and not task.cancelled()
        return ArchiveProgress(self._byte_count, task.result() if is_saved else None)

    async def _save_shard(
        self, shard: int, position: int, previous: asyncio.Task[ShardArchive] | None
    ) -> ShardArchive:
        if previous is not None:
            previous.cancel()
            await asyncio.wait([previous])
        saved = SavedShard(self._context.machine_directory, shard)
        journal = JournalClient(self._context)
        try:
            with stage_shard(saved, self._context.name) as staged:
                history = HistoryClient(self._context, journal)
                is_complete = await write_shard(history, journal, staged, position, self._add_bytes)
        except OSError as error:
            raise ArchiveError(f"cannot write {saved.directory}: {error.strerror}") from error
        finally:
            journal.close()
        names = [str(path.relative_to(saved.directory)) for path in _list_files(saved.directory)]
        return ShardArchive(os.fsencode(saved.directory), names, is_complete, position)

    def _add_bytes(self, byte_count: int) -> None:
        self._byte_count += byte_count

    async def _read_file(self, shard: int, position: int, file_index: int, offset: int) -> bytes:
        if self._positions.get(shard) != position:  # another machine may copy it too
            raise RemoteError(f"this process has not saved shard {shard} up to {position=}")
        archive = await self._tasks[shard]

        def read_part() -> bytes:
            with Path(os.fsdecode(archive.directory), archive.file_names[file_index]).open(
                "rb"
            ) as stream:
                return os.pread(stream.fileno(), _READ_BYTES, offset)

        try:
            return await asyncio.to_thread(read_part)
        except OSError as error:
            raise ArchiveError(f"cannot read {error.filename}: {error.strerror}") from error
