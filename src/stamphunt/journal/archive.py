"""A shard's log as a directory that can be read without a cluster.

It holds `manifest.json` and chunk files, each named after the position of its first record.
"""

import asyncio
import os
from bisect import bisect_right
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np
from xxhash import xxh3_64_hexdigest

from stamphunt.journal.chunks import ChunkReader, DamagedChunkError, encode_chunk
from stamphunt.journal.client import DEFAULT_MAX_RECORDS, JournalClient
from stamphunt.journal.errors import HistoryLostError
from stamphunt.journal.protocol import BLOCK_RECORDS
from stamphunt.model.arrays import RecordArray
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.records import RECORD_DTYPE
from stamphunt.runtime.disk import replace_file

_FORMAT_VERSION = 1
_MANIFEST_FILE = "manifest.json"
_CHUNK_RECORDS = 1 << 18
_MAX_PARALLEL_WRITES = 4


class _LogManifest(msgspec.Struct):
    format_version: int
    shard: int
    end_position: int
    chunks: list[tuple[int, int]]  # start and end positions; what they leave out is lost
    checksum: str = ""

    def compute_checksum(self) -> str:
        return xxh3_64_hexdigest(msgspec.json.encode([self.shard, self.end_position, self.chunks]))


async def write_archive(
    client: JournalClient,
    shard: int,
    end_position: int,
    directory: Path,
    add_bytes: Callable[[int], None] = lambda _: None,
) -> None:
    """Save the committed positions [0, `end_position`). The manifest is written last."""
    directory.mkdir(parents=True, exist_ok=True)
    manifest = _LogManifest(_FORMAT_VERSION, shard, int(end_position), [])
    writes: list[asyncio.Task[None]] = []
    position = 0
    while position < manifest.end_position:
        start, parts = position, []
        limit = min(start + _CHUNK_RECORDS, manifest.end_position)
        resume_position = 0
        try:
            while position < limit:
                chunk = await client.read(shard, position, limit - position, wait_seconds=1.0)
                parts.append(chunk.records.tobytes())
                position += len(chunk.records)
                add_bytes(chunk.records.nbytes)
        except HistoryLostError as error:
            resume_position = error.resume_position
        if position > start:
            manifest.chunks.append((start, position))
            write = asyncio.to_thread(_write_chunk, directory, shard, start, b"".join(parts))
            writes.append(asyncio.create_task(write))
        if len(writes) >= _MAX_PARALLEL_WRITES:
            await writes.pop(0)
        position = max(position, resume_position)
    await asyncio.gather(*writes)
    manifest.checksum = manifest.compute_checksum()
    await asyncio.to_thread(replace_file, directory / _MANIFEST_FILE, msgspec.json.encode(manifest))


class Archive:
    def __init__(self, directory: Path) -> None:
        """Raises ConfigurationError if `directory` has no valid manifest."""
        path = directory / _MANIFEST_FILE
        try:
            manifest = msgspec.json.decode(path.read_bytes(), type=_LogManifest)
        except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
            raise ConfigurationError(f"cannot read the archive manifest {path}: {error}") from error
        if manifest.format_version != _FORMAT_VERSION:
            raise ConfigurationError(
                f"{path} has format_version={manifest.format_version}, expected {_FORMAT_VERSION}"
            )
        if manifest.checksum != manifest.compute_checksum():
            raise ConfigurationError(f"the archive manifest {path} has a wrong checksum")
        self._directory = directory
        self._manifest = manifest
        self.end_position = manifest.end_position

    def has_gaps(self) -> bool:
        """Return whether records were already lost when the archive was written."""
        return sum(end - start for start, end in self._manifest.chunks) < self.end_position

    def read(self, position: int, max_records: int = DEFAULT_MAX_RECORDS) -> RecordArray:
        """Return some records from `position`; none at the end. Raises HistoryLostError."""
        if position >= self.end_position or max_records == 0:
            return np.empty(0, RECORD_DTYPE)
        chunks = self._manifest.chunks
        index = bisect_right(chunks, position, key=lambda chunk: chunk[1])
        if index == len(chunks):
            raise HistoryLostError(self.end_position)
        start, end = chunks[index]
        if position < start:
            raise HistoryLostError(start)
        resume_position = end
        try:
            with (self._directory / _get_file_name(start)).open("rb") as stream:
                reader = ChunkReader(
                    _get_label(self._manifest.shard, start),
                    lambda offset, length: os.pread(stream.fileno(), length, offset),
                    os.fstat(stream.fileno()).st_size,
                )
                block_end = position + BLOCK_RECORDS - (position - start) % BLOCK_RECORDS
                resume_position = min(end, block_end)
                data = reader.read_records(position - start, min(max_records, end - position))
        except (FileNotFoundError, DamagedChunkError) as error:
            raise HistoryLostError(resume_position) from error
        if not data:
            raise HistoryLostError(end)
        return np.frombuffer(bytearray(data), RECORD_DTYPE)


def _write_chunk(directory: Path, shard: int, start: int, data: bytes) -> None:
    replace_file(directory / _get_file_name(start), encode_chunk(_get_label(shard, start), data))


def _get_file_name(start: int) -> str:
    return f"{start:016d}.chunk"


def _get_label(shard: int, start: int) -> str:
    return f"archive/{shard}/{start}"
