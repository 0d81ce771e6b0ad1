"""A cluster's copy of the result files, in etcd, from which any machine can make them again.

A file is a list of compressed chunks. One manifest lists all files, so that saving it commits them
together. A manifest with `verdict.json` marks the run as done.
"""

import asyncio
import contextlib
import io
import os
import secrets
import time
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from pathlib import Path
from typing import BinaryIO, NamedTuple, NoReturn

import zstandard
from msgspec import Struct
from xxhash import xxh3_64_intdigest

from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import MetadataStore
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model import output_files
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import FAULTS_FILE, FINDINGS_FILE, SAMPLES_FILE, VERDICT_FILE
from stamphunt.model.run import RunSpec
from stamphunt.runtime.disk import open_replacement

# While the run goes on, a coordinator appends to these. It rebuilds the findings from the journal.
LOG_FILES = FAULTS_FILE, SAMPLES_FILE
RESULT_FILES = (
    *LOG_FILES,
    FINDINGS_FILE,
    output_files.EVIDENCE_FILE,
    output_files.REPLAY_FILE,
    output_files.INJECTIONS_FILE,
    output_files.STORE_DESCRIPTION_FILE,
)

_CHUNK_BYTES = 512 << 10  # etcd accepts requests of 1.5 MiB by default
_MAX_INJECTION_BYTES = 256 << 20  # only the reference store writes that file, and without a limit
_MIN_INTERVAL_SECONDS = 5.0
_PAUSE_FACTOR = 20  # a periodic upload is followed by a pause this many times as long


class _Chunk(NamedTuple):
    digest: int
    id: int  # random, so that a delayed deletion cannot remove a chunk that is listed again


class _SharedFile(Struct, array_like=True):
    size: int = 0
    chunks: list[_Chunk] = []


class _ChunkDeletedError(Exception):
    """The manifest was replaced after it was read."""


class SharedFiles:
    """Methods wait out an outage of etcd."""

    def __init__(self, spec: RunSpec, metadata: MetadataStore, directory: Path) -> None:
        self._metadata = metadata
        self._directory = directory
        self._prefix = f"results/{spec.continuation_index}/"
        self._manifest = StoredValue(metadata, f"{self._prefix}manifest", dict[str, _SharedFile])
        self._digests: dict[str, tuple[tuple[int, ...], list[int]]] = {}  # with the file's `stat`
        self._lock = asyncio.Lock()

    async def list_names(self) -> list[str]:
        return list(await self._manifest.load_value())

    async def upload_periodically(self) -> NoReturn:
        while True:
            start = time.monotonic()
            with contextlib.suppress(OSError):
                await self.upload_files([*LOG_FILES, FINDINGS_FILE])
            pause_seconds = min(_PAUSE_FACTOR * (time.monotonic() - start), 600.0)
            await asyncio.sleep(max(_MIN_INTERVAL_SECONDS, pause_seconds))

    async def upload_files(
        self, names: Iterable[str], contents: Mapping[str, bytes | None] | None = None
    ) -> None:
        """Commit those of the local files `names` that exist, and `contents`, atomically.

        A content of None removes its file. Raises OSError.
        """
        async with self._lock:
            previous = await self._manifest.load_value()
            manifest = dict(previous)
            for name in names:
                with contextlib.suppress(FileNotFoundError), self._open_file(name) as stream:
                    size = os.fstat(stream.fileno()).st_size
                    if name != output_files.INJECTIONS_FILE or size <= _MAX_INJECTION_BYTES:
                        digests = await self._get_digests(name, stream)
                        manifest[name] = await self._upload(stream, digests, previous.get(name))
            for name, data in (contents or {}).items():
                if data is None:
                    manifest.pop(name, None)
                else:
                    digests = _compute_digests(content := io.BytesIO(data))
                    manifest[name] = await self._upload(content, digests, previous.get(name))
            if manifest != previous:
                await self._manifest.save_value(manifest)
                for chunk in _collect_chunks(previous) - _collect_chunks(manifest):
                    key = self._get_key(chunk)
                    await retry_until_available(partial(self._metadata.delete, key))

    async def download_files(self, is_selected: Callable[[str], bool]) -> None:
        """Update the selected local files, and all of a run that is done. Raises OSError."""
        previous = None
        while (manifest := await self._manifest.load_value()) != previous:
            previous, is_done = manifest, VERDICT_FILE in manifest
            with contextlib.suppress(_ChunkDeletedError):
                for name in sorted(manifest, key=lambda name: name == VERDICT_FILE):
                    if is_selected(name) or (is_done and name in (*RESULT_FILES, VERDICT_FILE)):
                        await self._download(name, manifest[name], is_done)
                return
        raise ConfigurationError(f"etcd has lost a part of the files under {self._prefix}")

    async def _upload(
        self, stream: BinaryIO, digests: list[int], previous: _SharedFile | None
    ) -> _SharedFile:
        """A log may grow meanwhile, so its last chunk is always read."""
        known, shared = previous.chunks if previous else [], _SharedFile()
        for index, digest in enumerate(digests):
            chunk, data = (known[index] if index < len(known) else None), None
            if chunk is None or chunk.digest != digest or index == len(digests) - 1:
                stream.seek(index * _CHUNK_BYTES)
                data = stream.read(_CHUNK_BYTES)
                if (digest := xxh3_64_intdigest(data)) != (chunk and chunk.digest):
                    chunk = _Chunk(digest, secrets.randbits(63))
                    put = partial(
                        self._metadata.put, self._get_key(chunk), zstandard.compress(data)
                    )
                    await retry_until_available(put)
            assert chunk is not None
            shared.chunks.append(chunk)
            shared.size += _CHUNK_BYTES if data is None else len(data)
            if data is not None and len(data) < _CHUNK_BYTES:
                break
        return shared

    async def _download(self, name: str, shared: _SharedFile, is_final: bool) -> None:
        path = self._directory / name
        if not os.path.normpath(path).startswith(f"{os.path.normpath(self._directory)}/"):
            raise ConfigurationError(f"etcd lists the file {name!r} outside {self._directory}")
        path.parent.mkdir(parents=True, exist_ok=True)
        digests: list[int] = []
        with contextlib.suppress(FileNotFoundError), self._open_file(name) as local:
            digests = await self._get_digests(name, local)
            if name in LOG_FILES and shared.chunks and not is_final:
                # The rest of a longer log is newer than the last upload.
                index = len(shared.chunks) - 1
                local.seek(index * _CHUNK_BYTES)
                last_digest = xxh3_64_intdigest(local.read(shared.size - index * _CHUNK_BYTES))
                digests = [*digests[:index], last_digest]
            if digests == [chunk.digest for chunk in shared.chunks]:
                return
        if name not in LOG_FILES:
            with open_replacement(path) as stream:
                for chunk in shared.chunks:
                    stream.write(await self._read_chunk(chunk))
            return
        self._digests.pop(name, None)
        with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as stream:
            for index, chunk in enumerate(shared.chunks):
                if digests[index : index + 1] != [chunk.digest]:
                    stream.seek(index * _CHUNK_BYTES)
                    stream.write(await self._read_chunk(chunk))
            stream.truncate(shared.size)
            await asyncio.to_thread(os.fsync, stream.fileno())

    async def _read_chunk(self, chunk: _Chunk) -> bytes:
        entry = await retry_until_available(partial(self._metadata.get, self._get_key(chunk)))
        if entry is None:
            raise _ChunkDeletedError
        return zstandard.decompress(entry.value)

    async def _get_digests(self, name: str, stream: BinaryIO) -> list[int]:
        status = os.fstat(stream.fileno())
        identity = status.st_ino, status.st_size, status.st_ctime_ns
        if name not in LOG_FILES or self._digests.get(name, ((), []))[0] != identity:
            self._digests[name] = identity, await asyncio.to_thread(_compute_digests, stream)
        return self._digests[name][1]

    def _open_file(self, name: str) -> BinaryIO:
        return (self._directory / name).open("rb")

    def _get_key(self, chunk: _Chunk) -> str:
        return f"{self._prefix}chunks/{chunk.id:016x}"


def _compute_digests(stream: BinaryIO) -> list[int]:
    return [xxh3_64_intdigest(data) for data in iter(lambda: stream.read(_CHUNK_BYTES), b"")]


def _collect_chunks(manifest: dict[str, _SharedFile]) -> set[_Chunk]:
    return {chunk for shared in manifest.values() for chunk in shared.chunks}
