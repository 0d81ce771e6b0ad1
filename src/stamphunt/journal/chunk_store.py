"""A node's chunk files. Chunk `i` of a segment holds a prefix of offsets [i * n, (i + 1) * n)."""

import errno
import logging
from collections.abc import Callable
from contextlib import closing
from typing import NamedTuple, TypeVar

from stamphunt.journal.chunks import ChunkReader, DamagedChunkError, assemble_chunk, encode_chunk
from stamphunt.journal.protocol import SegmentId
from stamphunt.journal.volume import Volume
from stamphunt.model.records import RECORD_SIZE

logger = logging.getLogger(__name__)

T = TypeVar("T")

DIRECTORY = "segments"


class ChunkInfo(NamedTuple):
    record_count: int
    boundary: int


class ChunkStore:
    """All methods block. Callers serialize the writes of one shard."""

    def __init__(self, volume: Volume, run_id: int, chunk_records: int) -> None:
        self._volume = volume
        self._run_id = run_id
        self._chunk_records = chunk_records
        self.damaged_segments: dict[SegmentId, None] = {}  # consumed by the repairer

    def read_records(self, segment: SegmentId, offset: int, max_records: int) -> bytes:
        """Return b"" if the record at `offset` is missing or damaged."""
        index, skipped = divmod(offset, self._chunk_records)
        data = self._use_chunk(
            segment, index, lambda chunk: chunk.read_records(skipped, max_records)
        )
        return data or b""

    def inspect_chunk(self, segment: SegmentId, index: int, verify: bool) -> ChunkInfo | None:
        """Return None for a missing or damaged chunk. Without `verify`, only its header is read."""

        def get_info(chunk: ChunkReader) -> ChunkInfo:
            if verify or chunk.is_truncated:
                chunk.verify_blocks()
            return ChunkInfo(chunk.record_count, chunk.boundary)

        return self._use_chunk(segment, index, get_info)

    def has_file(self, segment: SegmentId, index: int) -> bool:
        try:
            self._volume.open_file(_get_file_name(segment, index)).close()
        except FileNotFoundError:
            return False
        return True

    def merge_records(self, segment: SegmentId, offset: int, data: bytes, boundary: int) -> None:
        """Durably add `data`, which lies within one chunk. A chunk never gets shorter.

        If the records before `offset` are lost, `data` is dropped. The stored `boundary` then
        exceeds the stored records, which marks the copy as damaged.
        """
        index, skipped = divmod(offset, self._chunk_records)
        name = _get_file_name(segment, index)
        end = skipped + len(data) // RECORD_SIZE
        info = self.inspect_chunk(segment, index, verify=True)
        if info and info.record_count >= end:
            chunk_end = (index + 1) * self._chunk_records
            is_full = info.record_count == self._chunk_records
            if info.boundary >= boundary or (is_full and boundary > chunk_end):
                self._volume.sync_name(name)
                return
        old_data = self.read_records(segment, offset - skipped, self._chunk_records)
        if len(old_data) >= skipped * RECORD_SIZE:
            data = old_data[: skipped * RECORD_SIZE] + data + old_data[end * RECORD_SIZE :]
        else:
            data = old_data
        boundary = max(boundary, info.boundary if info else 0)
        self._replace_file(name, encode_chunk(f"{self._run_id}/{name}", data, boundary))

    def write_blocks(
        self, segment: SegmentId, offset: int, blocks: list[bytes], boundary: int
    ) -> None:
        """Like `merge_records`, for the compressed blocks of the full chunk at `offset`."""
        index = offset // self._chunk_records
        name = _get_file_name(segment, index)
        if info := self.inspect_chunk(segment, index, verify=False):
            boundary = max(boundary, info.boundary)
        label = f"{self._run_id}/{name}"
        self._replace_file(name, assemble_chunk(label, blocks, self._chunk_records, boundary))

    def list_segments(self) -> list[SegmentId]:
        fields = (name.partition("-") for name in self._volume.list_directory(DIRECTORY))
        return [(int(shard), int(epoch)) for shard, _, epoch in fields if (shard + epoch).isdigit()]

    def remove_segment(self, segment: SegmentId) -> None:
        self._volume.remove_directory(_get_directory_name(segment))

    def _replace_file(self, name: str, content: bytes) -> None:
        temporary_name = f"{name}.tmp"
        self._volume.remove_file(temporary_name)
        with closing(self._volume.open_file(temporary_name, create=True)) as file:
            file.allocate(0, len(content))
            file.write(0, content)
            file.sync()
        self._volume.rename_file(temporary_name, name)
        self._volume.sync_name(name)

    def _use_chunk(
        self, segment: SegmentId, index: int, use: Callable[[ChunkReader], T]
    ) -> T | None:
        name = _get_file_name(segment, index)
        try:
            file = self._volume.open_file(name)
        except FileNotFoundError:
            return None
        with closing(file):
            try:
                return use(ChunkReader(f"{self._run_id}/{name}", file.read, file.get_size()))
            except (DamagedChunkError, OSError) as error:
                if isinstance(error, OSError) and error.errno != errno.EIO:
                    raise
                logger.warning("cannot read %s: %s", name, error)
                self.damaged_segments[segment] = None
                return None


def _get_directory_name(segment: SegmentId) -> str:
    return f"{DIRECTORY}/{segment[0]}-{segment[1]}"


def _get_file_name(segment: SegmentId, index: int) -> str:
    return f"{_get_directory_name(segment)}/{index}"
