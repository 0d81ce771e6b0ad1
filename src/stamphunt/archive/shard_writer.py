"""Writes one shard's log and its judge's checkpoint into a directory."""

import asyncio
import logging
import os
from collections.abc import Callable

from msgspec import json

from stamphunt.archive.saved_shard import SavedShard
from stamphunt.journal.archive import Archive, write_archive
from stamphunt.journal.client import JournalClient
from stamphunt.judge import protocol
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.content_store import ContentStore, DamagedFileError, describe_file
from stamphunt.judge.protocol import Checkpoint, StoredFile
from stamphunt.runtime.disk import replace_file

logger = logging.getLogger(__name__)

_READ_BYTES = 4 << 20
_EXPORT_TIMEOUT_SECONDS = 120.0
_RETRY_SECONDS = 0.2


async def write_shard(
    history: HistoryClient,
    journal: JournalClient,
    saved: SavedShard,
    position: int,
    add_bytes: Callable[[int], None],
) -> bool:
    """Save at least up to `position`. Return False if any record is lost, judged or not."""
    checkpoint = await _copy_checkpoint(history, saved, position, add_bytes)
    await write_archive(journal, saved.shard, checkpoint.position, saved.log_directory, add_bytes)
    await asyncio.to_thread(replace_file, saved.checkpoint_path, json.encode(checkpoint))
    return not checkpoint.history_lost and not Archive(saved.log_directory).has_gaps()


async def _copy_checkpoint(
    history: HistoryClient, saved: SavedShard, position: int, add_bytes: Callable[[int], None]
) -> Checkpoint:
    while True:
        checkpoint = await history.call(
            saved.shard,
            protocol.EXPORT_CHECKPOINT,
            (saved.shard, position),
            _EXPORT_TIMEOUT_SECONDS,
        )
        files = checkpoint.get_files()
        try:
            for file in files:
                if not saved.store.has_file(file, verify=False):
                    await _copy_file(history, saved.shard, file, saved.store)
                    add_bytes(file.size)
        except DamagedFileError as error:
            logger.warning("shard %d: saving another judge's checkpoint: %s", saved.shard, error)
            history.switch_judge(saved.shard)
            await asyncio.sleep(_RETRY_SECONDS)
        else:
            unused = set(os.listdir(saved.store.directory)) - {file.digest for file in files}
            saved.store.delete_files(unused)
            return checkpoint


async def _copy_file(
    history: HistoryClient, shard: int, file: StoredFile, store: ContentStore
) -> None:
    path = store.create_temporary_path()
    with path.open("wb") as stream:
        while stream.tell() < file.size:
            request = shard, file.digest, stream.tell(), _READ_BYTES
            if not stream.write(await history.call(shard, protocol.READ_FILE, request)):
                break
        stream.flush()
        await asyncio.to_thread(os.fsync, stream.fileno())
    store.add_download(path, file, await asyncio.to_thread(describe_file, path))
