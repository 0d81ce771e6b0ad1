"""Replication of one shard's checkpoints: files in the blob store, a pointer in the metadata store.

Several judges may follow one shard. A publisher shares blobs only with the checkpoint that it
replaces by compare-and-swap, and uploads all others under new names, so a blob that the current
checkpoint does not name is never needed again. Such names are recorded before an upload starts,
so that a crash leaks no blob.
"""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import Iterable
from dataclasses import dataclass, field

import zstandard
from msgspec import Struct, msgpack

from stamphunt.journal.blobs import Blob, BlobMismatchError, BlobStore, BlobUnavailableError
from stamphunt.journal.settings import MINIMUM_COPY_COUNT
from stamphunt.judge.content_store import ContentStore, DamagedFileError
from stamphunt.judge.protocol import Checkpoint, JudgeUnavailableError, StoredFile
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import ABSENT
from stamphunt.runtime.context import NodeContext

logger = logging.getLogger(__name__)

_TRANSFER_CONCURRENCY = 4
_DOWNLOAD_ATTEMPTS = 3
_RETRY_SECONDS = 0.5
_MAX_OUTAGE_SECONDS = 30.0


class _Pointer(Struct):
    position: int
    manifest: StoredFile
    manifest_blob: str


class _Manifest(Struct):
    checkpoint: Checkpoint
    blobs: dict[str, str]  # by digest


class CheckpointLostError(Exception):
    """A file of the published checkpoint with metadata version `version` cannot be fetched."""

    def __init__(self, version: int, reason: Exception) -> None:
        super().__init__(f"checkpoint version {version} is unavailable: {reason!r}")
        self.version = version


@dataclass
class Publication:
    """The published checkpoint. `checkpoint` is None until its manifest has been fetched."""

    version: int = ABSENT
    pointer: _Pointer | None = None
    checkpoint: Checkpoint | None = None
    blobs: dict[str, str] = field(default_factory=dict)

    @property
    def position(self) -> int:
        return self.pointer.position if self.pointer else 0

    def get_blob_names(self) -> set[str]:
        return {*self.blobs.values(), self.pointer.manifest_blob} if self.pointer else set()

    def get_files(self) -> list[StoredFile]:
        if self.pointer is None or self.checkpoint is None:
            return []
        return [self.pointer.manifest, *self.checkpoint.get_files()]


class CheckpointReplicator:
    def __init__(
        self, context: NodeContext, blobs: BlobStore, shard: int, store: ContentStore
    ) -> None:
        self._metadata = context.metadata
        self._blobs = blobs
        self._shard = shard
        self._store = store
        self._key = f"history/checkpoints/{shard}"
        self._garbage_key = f"history/garbage/{shard}/{context.index}"
        self._slots = asyncio.Semaphore(_TRANSFER_CONCURRENCY)
        self._node_count = context.spec.get_node_count("checker")
        self._outage_times = -math.inf, -math.inf  # the first and last failure without a gap

    async def get_publication(self) -> Publication:
        entry = await retry_until_available(lambda: self._metadata.get(self._key))
        if entry is None:
            return Publication()
        return Publication(entry.version, msgpack.decode(entry.value, type=_Pointer))

    async def fetch_manifest(self, publication: Publication) -> None:
        """Raises CheckpointLostError, or JudgeUnavailableError during an outage."""
        if pointer := publication.pointer:
            await self._fetch_file(publication, pointer.manifest, pointer.manifest_blob, True)
            data = zstandard.decompress(self._store.read_bytes(pointer.manifest))
            manifest = msgpack.decode(data, type=_Manifest)
            publication.checkpoint, publication.blobs = manifest.checkpoint, manifest.blobs

    async def fetch_files(
        self, publication: Publication, files: Iterable[StoredFile], verify: bool
    ) -> None:
        """Download the files that the local store lacks. Raises like `fetch_manifest`."""
        async with asyncio.TaskGroup() as group:
            for file in set(files):
                blob = publication.blobs[file.digest]
                group.create_task(self._fetch_file(publication, file, blob, verify))

    async def publish(
        self, checkpoint: Checkpoint, previous: Publication, shares_blobs: bool
    ) -> Publication | None:
        """Replace `previous`. Return None if another judge has replaced it first."""
        files = checkpoint.get_files()
        shared = previous.blobs if shares_blobs else {}
        prefix = f"judge-{self._shard}-{secrets.token_hex(6)}"
        uploads = {
            file: f"{prefix}-{index}"
            for index, file in enumerate(files)
            if file.digest not in shared
        }
        blobs = {file.digest: uploads.get(file) or shared[file.digest] for file in files}
        manifest = zstandard.compress(msgpack.encode(_Manifest(checkpoint, blobs)))
        pointer = _Pointer(
            checkpoint.position, self._store.add_bytes(manifest), f"{prefix}-manifest"
        )
        uploads[pointer.manifest] = pointer.manifest_blob

        entry = await retry_until_available(lambda: self._metadata.get(self._garbage_key))
        garbage = msgpack.decode(entry.value, type=set[str]) if entry else set()
        garbage |= {*uploads.values(), *(previous.get_blob_names() - set(blobs.values()))}
        await retry_until_available(
            lambda: self._metadata.put(self._garbage_key, msgpack.encode(garbage))
        )
        async with asyncio.TaskGroup() as group:
            for file, blob in uploads.items():
                group.create_task(self._upload_file(file, blob))
        await retry_until_available(
            lambda: self._metadata.compare_and_swap(
                self._key, previous.version, msgpack.encode(pointer)
            )
        )
        # A retried swap fails if its first attempt succeeded, so only the value tells.
        current = await self.get_publication()
        if current.pointer == pointer:
            current.checkpoint, current.blobs = checkpoint, blobs
        else:
            try:
                await self.fetch_manifest(current)
            except (CheckpointLostError, JudgeUnavailableError):
                return None  # the garbage list stays for this node's next publication
        await asyncio.gather(*map(self._delete_blob, garbage - current.get_blob_names()))
        await retry_until_available(lambda: self._metadata.delete(self._garbage_key))
        return current if current.pointer == pointer else None

    async def _upload_file(self, file: StoredFile, blob: str) -> None:
        async with self._slots:
            path = self._store.get_path(file.digest)
            try:
                await self._blobs.put_file(Blob(blob, file.size, file.digest), path)
            except BlobMismatchError as error:
                raise DamagedFileError(str(error), file) from error

    async def _delete_blob(self, blob: str) -> None:
        async with self._slots:
            await self._blobs.delete(blob)

    async def _fetch_file(
        self, publication: Publication, file: StoredFile, blob: str, verify: bool
    ) -> None:
        async with self._slots:
            if await asyncio.to_thread(self._store.has_file, file, verify):
                return
            for attempt in range(1, _DOWNLOAD_ATTEMPTS + 1):
                path = self._store.create_temporary_path()
                try:
                    copy = await self._blobs.get_file(blob, path)
                    self._store.add_download(path, file, StoredFile(copy.checksum, copy.size))
                    return
                except (BlobUnavailableError, DamagedFileError) as error:
                    is_replaced = (await self.get_publication()).version != publication.version
                    if is_replaced or attempt == _DOWNLOAD_ATTEMPTS:
                        if not is_replaced and self._may_be_outage(error):
                            raise JudgeUnavailableError(str(error)) from error
                        raise CheckpointLostError(publication.version, error) from error
                await asyncio.sleep(attempt * _RETRY_SECONDS)

    def _may_be_outage(self, error: Exception) -> bool:
        """Return whether silent nodes may have all copies, and waiting beats a whole replay."""
        if not isinstance(error, BlobUnavailableError) or error.silent_count < MINIMUM_COPY_COUNT:
            return False
        now = time.monotonic()
        first, last = self._outage_times
        is_journal_down = self._node_count - error.silent_count < MINIMUM_COPY_COUNT
        if is_journal_down or now - last > _MAX_OUTAGE_SECONDS:
            first = now
        self._outage_times = first, now
        return now - first < _MAX_OUTAGE_SECONDS
