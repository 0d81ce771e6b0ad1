"""A journal node's copies of blobs."""

import asyncio
import logging
import secrets
from contextlib import closing, suppress
from typing import NamedTuple

from msgspec import json
from xxhash import xxh3_128

from stamphunt.journal.blobs import (
    GET_PIECE,
    KEY_PREFIX,
    PIECE_BYTES,
    PUT_PIECE,
    REMOVE_BLOB,
    REPAIR_KEY,
    Blob,
    BlobStore,
    Piece,
    list_piece_offsets,
)
from stamphunt.journal.peers import Peers
from stamphunt.journal.repair import select_holders
from stamphunt.journal.settings import Settings
from stamphunt.journal.volume import Volume
from stamphunt.metadata.store import ABSENT, MetadataUnavailableError
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.method import RemoteError, RpcError

logger = logging.getLogger(__name__)

DIRECTORY = "blobs"

_UPLOAD_TIMEOUT_SECONDS = 60.0
# In units of `repair_seconds`: until the next review, and after one that left a blob uncopied.
_REVIEW_INTERVAL_FACTOR = 120
_RETRY_INTERVAL_FACTOR = 4


class _RepairConditions(NamedTuple):
    """A change of any of these may leave a blob without one of its copies."""

    request_version: int
    incarnations: dict[int, int]  # of the reachable nodes
    replaced_nodes: list[int]


class BlobService:
    def __init__(
        self, context: NodeContext, volume: Volume, peers: Peers, settings: Settings
    ) -> None:
        self._metadata = context.metadata
        self._store = BlobStore(context)
        self._volume = volume
        self._peers = peers
        self._settings = settings
        self._upload_times: dict[str, float] = {}  # of the last piece, by temporary file name
        self._verified: set[str] = set()  # file names
        context.network.register(PUT_PIECE, lambda piece, _: self._put_piece(piece))
        context.network.register(REMOVE_BLOB, lambda blob, _: self._remove_file(blob.file_name))
        context.network.register(
            GET_PIECE, lambda request, _: volume.run(self._read_piece, *request)
        )

    async def run_repairs(self) -> None:
        """A review reads the keys of all blobs, so it needs a cause, or else is rare."""
        loop = asyncio.get_running_loop()
        reviewed: _RepairConditions | None = None
        next_review_time = 0.0
        while True:
            await asyncio.sleep(self._settings.repair_seconds)
            try:
                conditions = await self._get_conditions()
                if conditions != reviewed or loop.time() >= next_review_time:
                    is_complete = await self._review_blobs()
                    factor = _REVIEW_INTERVAL_FACTOR if is_complete else _RETRY_INTERVAL_FACTOR
                    reviewed = conditions
                    next_review_time = loop.time() + factor * self._settings.repair_seconds
            except (MetadataUnavailableError, OSError) as error:
                logger.info("cannot repair blobs: %s", error)

    async def _get_conditions(self) -> _RepairConditions:
        peers, request = self._peers, await self._metadata.get(REPAIR_KEY)
        limit = self._settings.replacement_seconds
        return _RepairConditions(
            request.version if request else ABSENT,
            {node: status.incarnation for node, status in peers.statuses.items()},
            [node for node in range(peers.node_count) if peers.get_silent_seconds(node) >= limit],
        )

    async def _review_blobs(self) -> bool:
        """Return whether this node now has every blob that it should hold."""
        # The files are listed first: a key precedes its content, so each live file has its key.
        file_names = await self._volume.run(self._volume.list_directory, DIRECTORY)
        entries = (await self._metadata.get_prefix(KEY_PREFIX)).values()
        blobs = {
            blob.file_name: blob
            for blob in (json.decode(entry.value, type=Blob) for entry in entries)
        }
        oldest = asyncio.get_running_loop().time() - _UPLOAD_TIMEOUT_SECONDS
        self._upload_times = {name: at for name, at in self._upload_times.items() if at > oldest}
        self._verified.intersection_update(blobs)
        for name in file_names:
            if name not in blobs and name not in self._upload_times:
                await self._remove_file(name)
        present_names, is_complete = set(file_names), True
        for name, blob in blobs.items():
            ranking = blob.rank_holders(self._peers.node_count)
            if self._peers.own_index not in select_holders(ranking, self._peers, self._settings):
                continue
            if name in present_names and (
                name in self._verified or await self._volume.run(self._is_intact, name, blob)
            ):
                self._verified.add(name)
            else:
                is_complete &= await self._copy_blob(blob)
        return is_complete

    async def _copy_blob(self, blob: Blob) -> bool:
        upload_id = secrets.randbits(63)
        for node in list(self._peers.statuses):
            with suppress(RpcError):
                await self._store.download_blob(
                    node,
                    blob,
                    lambda offset, data: self._put_piece(Piece(blob, upload_id, offset, data)),
                )
                return True
        return False

    async def _remove_file(self, name: str) -> None:
        self._verified.discard(name)
        await self._volume.run(self._volume.remove_file, f"{DIRECTORY}/{name}")

    async def _put_piece(self, piece: Piece) -> None:
        name = f"{piece.blob.file_name}.{piece.upload_id}"
        self._upload_times[name] = asyncio.get_running_loop().time()
        try:
            await self._volume.run(self._write_piece, name, piece)
        except (OSError, RemoteError) as error:
            self._upload_times.pop(name, None)
            raise RemoteError(f"cannot write blob {piece.blob.name!r}: {error}") from error

    def _write_piece(self, name: str, piece: Piece) -> None:
        path = f"{DIRECTORY}/{name}"
        with closing(self._volume.open_file(path, create=piece.offset == 0)) as file:
            if piece.data:
                file.allocate(piece.offset, len(piece.data))
            file.write(piece.offset, piece.data)
            # One large sync at the end would stall the group commit on the same disk.
            file.sync()
        if piece.offset == list_piece_offsets(piece.blob)[-1]:
            if not self._is_intact(name, piece.blob):
                raise RemoteError(f"the content does not have checksum={piece.blob.checksum}")
            final_path = f"{DIRECTORY}/{piece.blob.file_name}"
            self._volume.rename_file(path, final_path)
            self._volume.sync_name(final_path)

    def _read_piece(self, blob: Blob, offset: int) -> bytes:
        try:
            with closing(self._volume.open_file(f"{DIRECTORY}/{blob.file_name}")) as file:
                return file.read(offset, PIECE_BYTES)
        except OSError as error:
            raise RemoteError(f"cannot read blob {blob.name!r}: {error}") from error

    def _is_intact(self, name: str, blob: Blob) -> bool:
        digest = xxh3_128()
        with closing(self._volume.open_file(f"{DIRECTORY}/{name}")) as file:
            for offset in list_piece_offsets(blob):
                digest.update(file.read(offset, PIECE_BYTES))
        return digest.hexdigest() == blob.checksum
