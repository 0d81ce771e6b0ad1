"""The format of a chunk: a compressed, checksummed run of records in one immutable file.

    header   magic and version (8 bytes), checksum (8), record count (4), boundary (8)
    table    per block of BLOCK_RECORDS records: stored size (4), checksum (8)
    blocks   zstd frames of the records' bytes, transposed into 32 byte planes

Integers are little-endian, checksums are XXH3-64. The header's checksum covers the chunk's label,
the rest of the header and the table, so a file under the wrong name or from another run is invalid.
"""

import struct
from collections.abc import Callable
from itertools import accumulate

import numpy as np
import zstandard
from xxhash import xxh3_64_intdigest

from stamphunt.journal.planes import join_planes, split_planes
from stamphunt.journal.protocol import BLOCK_RECORDS
from stamphunt.model.records import RECORD_SIZE

_BLOCK_BYTES = BLOCK_RECORDS * RECORD_SIZE
_MAGIC = b"SHCHUNK1"
_PREFIX = struct.Struct("<8sQ")
_FIELDS = struct.Struct("<Iq")
_ENTRY = struct.Struct("<IQ")
_HEADER_SIZE = _PREFIX.size + _FIELDS.size


class DamagedChunkError(Exception):
    pass


def encode_chunk(label: str, data: bytes, boundary: int = 0) -> bytes:
    """`boundary` is stored for the caller: the offset of the last known end of an append."""
    return assemble_chunk(label, compress_records(data), len(data) // RECORD_SIZE, boundary)


def assemble_chunk(label: str, blocks: list[bytes], record_count: int, boundary: int) -> bytes:
    entries = [_ENTRY.pack(len(block), xxh3_64_intdigest(block)) for block in blocks]
    index = b"".join([_FIELDS.pack(record_count, boundary), *entries])
    prefix = _PREFIX.pack(_MAGIC, xxh3_64_intdigest(label.encode() + index))
    return b"".join([prefix, index, *blocks])


def compress_records(data: bytes) -> list[bytes]:
    """Return the blocks of a chunk that holds `data`."""
    full_size = len(data) - len(data) % _BLOCK_BYTES
    planes = split_planes(memoryview(data)[:full_size], BLOCK_RECORDS)
    if rest := memoryview(data)[full_size:]:
        planes += split_planes(rest, len(rest) // RECORD_SIZE)
    return _compress_blocks(planes)


def _compress_blocks(blocks: list[memoryview]) -> list[bytes]:
    """Release the GIL once: each time that a thread takes it back, the event loop waits."""
    compressor = zstandard.ZstdCompressor(level=1)
    # Builds of zstandard against a system library lack this method.
    if not blocks or "multi_compress_to_buffer" not in zstandard.backend_features:
        return [compressor.compress(block) for block in blocks]
    frames = compressor.multi_compress_to_buffer([*blocks])
    return [frames[index].tobytes() for index in range(len(frames))]


class ChunkReader:
    """Reads only the blocks that are asked for. Everything raises DamagedChunkError."""

    def __init__(self, label: str, read_bytes: Callable[[int, int], bytes], size: int) -> None:
        """`read_bytes(offset, length)` reads the chunk's file, which has `size` bytes."""
        self._label = label
        self._read_bytes = read_bytes
        header = read_bytes(0, _HEADER_SIZE)
        if len(header) < _HEADER_SIZE or not header.startswith(_MAGIC):
            raise DamagedChunkError(f"chunk {label} does not start with {_MAGIC!r}")
        self.record_count: int
        self.boundary: int
        self.record_count, self.boundary = _FIELDS.unpack_from(header, _PREFIX.size)
        table = read_bytes(_HEADER_SIZE, -(-self.record_count // BLOCK_RECORDS) * _ENTRY.size)
        checksum = xxh3_64_intdigest(label.encode() + header[_PREFIX.size :] + table)
        if checksum != _PREFIX.unpack_from(header)[1]:
            raise DamagedChunkError(f"chunk {label} has a wrong header checksum")
        self._entries = list(_ENTRY.iter_unpack(table))
        sizes = (block_size for block_size, _ in self._entries)
        self._offsets = list(accumulate(sizes, initial=_HEADER_SIZE + len(table)))
        self.is_truncated = size < self._offsets[-1]

    def read_records(self, index: int, max_records: int) -> bytes:
        """Stop before a damaged block, unless it is the first."""
        end = min(index + max_records, self.record_count)
        parts: list[memoryview] = []
        while index < end:
            block_index, skipped = divmod(index, BLOCK_RECORDS)
            try:
                block = self._read_block(block_index)
            except DamagedChunkError:
                if parts:
                    break
                raise
            planes = np.frombuffer(zstandard.decompress(block), np.uint8)
            parts.append(join_planes(planes, skipped, skipped + end - index).data)
            index += BLOCK_RECORDS - skipped
        return b"".join(parts)

    def verify_blocks(self) -> None:
        for block_index in range(len(self._entries)):
            self._read_block(block_index)

    def _read_block(self, block_index: int) -> bytes:
        size, checksum = self._entries[block_index]
        block = self._read_bytes(self._offsets[block_index], size)
        if xxh3_64_intdigest(block) != checksum:
            raise DamagedChunkError(f"block {block_index} of chunk {self._label} is damaged")
        return block
