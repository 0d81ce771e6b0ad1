"""A journal node's copies of blobs."""

import asyncio
import logging
import secrets
from contextlib import closing, suppress

from msgspec import json
from xxhash import xxh3_128

from stamphunt.journal.blobs import (
    GET_PIECE,
    KEY_PREFIX,
    PIECE_BYTES,
    PUT_PIECE,
    Blob,
    BlobStore,
    Piece,
    list_piece_offsets,
)
from stamphunt.journal.peers import Peers
from stamphunt.journal.repair import select_holders
from stamphunt.journal.settings import Settings
from stamphunt.journal.volume import Volume
from stamphunt.metadata.store import MetadataUnavailableError
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.method import RemoteError, RpcError

logger = logging.getLogger(__name__)

DIRECTORY = "blobs"

_UPLOAD_TIMEOUT_SECONDS = 60.0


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
        context.network.register(
            GET_PIECE, lambda request, _: volume.run(self._read_piece, *request)
        )

    async def run_repairs(self) -> None:
        while True:
            await asyncio.sleep(self._settings.repair_seconds)
            try:
                await self._repair_blobs()
            except (MetadataUnavailableError, OSError) as error:
                logger.info("cannot repair blobs: %s", error)

    async def _repair_blobs(self) -> None:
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
                await self._volume.run(self._volume.remove_file, f"{DIRECTORY}/{name}")
        for name, blob in blobs.items():
            ranking = blob.rank_holders(self._peers.node_count)
            if self._peers.own_index not in select_holders(ranking, self._peers, self._settings):
                continue
            if name in file_names and (
                name in self._verified or await self._volume.run(self._is_intact, name, blob)
            ):
                self._verified.add(name)
            else:
                await self._copy_blob(blob)

    async def _copy_blob(self, blob: Blob) -> None:
        upload_id = secrets.randbits(63)
        for node in list(self._peers.statuses):
            with suppress(RpcError):
                return await self._store.download_blob(
                    node,
                    blob,
                    lambda offset, data: self._put_piece(Piece(blob, upload_id, offset, data)),
                )
        return None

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
