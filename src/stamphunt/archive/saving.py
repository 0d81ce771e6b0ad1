"""Has the history nodes save their shards, and gathers the result in the output directory."""

import asyncio
import logging
import os
from pathlib import Path

from stamphunt.archive.saved_shard import SavedShard, stage_shard
from stamphunt.archive.service import READ_SAVED_FILE, SAVE_SHARD, ArchiveError, ShardArchive
from stamphunt.judge.client import HistoryClient
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

_CALL_TIMEOUT_SECONDS = 30.0
_RETRY_SECONDS = 0.2
_SHARDS_PER_NODE = 4  # that are saved at the same time


class HistorySaver:
    def __init__(self, context: NodeContext, history: HistoryClient, directory: Path) -> None:
        self._network = context.network
        # A standby's directory is no output directory.
        self._must_copy = context.spec.scenario.checker.copy_history and not context.index
        self._history = history
        self._directory = directory
        self._node_count = context.spec.get_node_count("checker")
        self._slots = asyncio.Semaphore(_SHARDS_PER_NODE * self._node_count)
        self._saved_bytes: dict[str, int] = {}  # by process name
        self._copied_bytes = 0

    def count_bytes(self) -> int:
        """Return a number that changes while there is progress."""
        return sum(self._saved_bytes.values()) + self._copied_bytes

    async def save_history(self) -> bool:
        """Return False if any record is lost. Raises ArchiveError."""
        positions = await self._history.take_generation()
        saves = (self._save_shard(shard, position + 1) for shard, position in enumerate(positions))
        return all(await gather_results(saves))

    async def _save_shard(self, shard: int, position: int) -> bool:
        """Any history node can save any shard. Its own node is asked first."""
        node, failure_count = shard % self._node_count, 0
        while True:
            try:
                async with self._slots:
                    return await self._save_on_node(node, shard, position)
            except RpcError as error:
                logger.warning("cannot save shard %d on history node %d: %s", shard, node, error)
                failure_count += isinstance(error, ArchiveError)
                if failure_count == self._node_count:
                    raise
            node = (node + 1) % self._node_count
            await asyncio.sleep(_RETRY_SECONDS)

    async def _save_on_node(self, node: int, shard: int, position: int) -> bool:
        name, archive = ProcessKind.JUDGE.get_name(node), None
        while archive is None:
            request = shard, position
            progress = await self._network.call(name, SAVE_SHARD, request, _CALL_TIMEOUT_SECONDS)
            self._saved_bytes[name], archive = progress.byte_count, progress.archive
        saved = SavedShard(self._directory, shard)
        is_remote = archive.directory != os.fsencode(saved.directory)
        if is_remote and self._must_copy:
            try:
                await self._copy_shard(name, archive, saved)
            except OSError as error:
                raise ArchiveError(f"cannot write {saved.directory}: {error.strerror}") from error
        return archive.is_complete

    async def _copy_shard(self, name: str, archive: ShardArchive, saved: SavedShard) -> None:
        with stage_shard(saved, "copy") as staged:
            for index, file_name in enumerate(archive.file_names):
                path = (staged.directory / file_name).resolve()
                if not path.is_relative_to(staged.directory.resolve()):
                    raise ArchiveError(f"{name} lists the file {file_name!r} outside its shard")
                with path.open("wb") as stream:
                    while data := await self._network.call(
                        name,
                        READ_SAVED_FILE,
                        (saved.shard, archive.position, index, stream.tell()),
                        _CALL_TIMEOUT_SECONDS,
                    ):
                        await asyncio.to_thread(stream.write, data)
                        self._copied_bytes += len(data)
                    stream.flush()
                    await asyncio.to_thread(os.fsync, stream.fileno())
