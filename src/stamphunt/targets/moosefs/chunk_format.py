"""The layout of a chunk file, and what a chunkserver requires of it before it serves the data.

The rules are those of `hdd_chunk_getattr`, `chunk_readcrc` and `hdd_read` in MooseFS's
`mfschunkserver/hddspacemgr.c`, versions 3.0.117 and 4.59.
"""

import contextlib
import os
import struct
import zlib
from collections.abc import Iterator
from functools import lru_cache
from pathlib import Path

import numpy as np

from stamphunt.model.arrays import ByteArray, Int64Array
from stamphunt.targets.directory import DirectoryReplicaFile, read_cached_range
from stamphunt.targets.extents import RejectedRange
from stamphunt.targets.protocol import MEDIA_ERRORS, allocate_buffer

CHUNK_SIZE = 64 << 20
HEADER_SIZE = 8192

_BLOCK_SIZE = 64 << 10  # each has one CRC-32 in the second half of the header
_BLOCK_COUNT = CHUNK_SIZE // _BLOCK_SIZE
_HEADER = struct.Struct(f">8sQI{HEADER_SIZE // 2 - 20}x{_BLOCK_COUNT}I")
_SIGNATURE_3, _SIGNATURE_4 = b"MFSC 1.0", b"MFSC 1.1"  # by the major version that writes it
_ZEROS_CHECKSUM = zlib.crc32(bytes(_BLOCK_SIZE))
_NO_CHECKSUM = -1
_MAX_REMEMBERED_CHUNKS = 1024  # 8 KiB each; more than the audit's batches read in a few seconds


@lru_cache(_MAX_REMEMBERED_CHUNKS)
def _get_computed_checksums(_path: Path, _change_time_ns: int) -> Int64Array:
    """Return the mutable table of the blocks that were read in this state of the file."""
    return np.full(_BLOCK_COUNT, _NO_CHECKSUM, np.int64)


class ChunkFile(DirectoryReplicaFile):
    """Records the checksums of what it reads, so that their validation needs no second read."""

    def __init__(self, path: Path) -> None:
        self.computed_checksums = _get_computed_checksums(path, os.stat(path).st_ctime_ns)
        super().__init__(path, HEADER_SIZE)

    def read_into(self, offset: int, buffer: ByteArray) -> int:
        count = super().read_into(offset, buffer)
        end_index = min((offset + count) // _BLOCK_SIZE, _BLOCK_COUNT)
        for index in range(-(-offset // _BLOCK_SIZE), end_index):
            block = buffer[index * _BLOCK_SIZE - offset :][:_BLOCK_SIZE]
            self.computed_checksums[index] = zlib.crc32(block.data)
        return count


def iterate_rejected_ranges(path: Path, is_cached: bool) -> Iterator[RejectedRange]:
    """Yield the header, or else the blocks, for which a chunkserver gives an error."""
    buffer, prefix = allocate_buffer(_BLOCK_SIZE), f"the chunk file {path.name} with"
    with (
        contextlib.closing(ChunkFile(path)) as chunk,
        contextlib.closing(DirectoryReplicaFile(path)) as whole_file,
    ):

        def read_range(position: int, length: int) -> bytes:
            if is_cached:
                return read_cached_range(path, position, length)
            return buffer[: whole_file.read_into(position, buffer[:length])].tobytes()

        try:
            header = read_range(0, HEADER_SIZE)
            defect = _describe_header_defect(path.name, header, chunk.get_size())
        except OSError as error:
            if error.errno not in MEDIA_ERRORS:
                raise
            defect = f"an unreadable header ({error.strerror})"
        if defect:
            yield RejectedRange(f"{prefix} {defect}")
            return
        stored = np.array(_HEADER.unpack(header)[3:])
        computed = np.where(_mark_data_blocks(chunk), chunk.computed_checksums, _ZEROS_CHECKSUM)
        is_suspect = (stored != computed)[: chunk.get_size() // _BLOCK_SIZE]
        for index in np.flatnonzero(is_suspect).tolist():
            data = read_range(HEADER_SIZE + index * _BLOCK_SIZE, _BLOCK_SIZE)
            if (checksum := zlib.crc32(data)) != stored[index]:
                defect = f"the checksum {stored[index]:08X} for block {index}, not {checksum:08X}"
                yield RejectedRange(f"{prefix} {defect}", index * _BLOCK_SIZE, data)


def _describe_header_defect(file_name: str, header: bytes, data_size: int) -> str:
    if len(header) < HEADER_SIZE:
        return f"a header of {len(header):,} bytes"
    if data_size % _BLOCK_SIZE or data_size > CHUNK_SIZE:
        return f"{data_size:,} bytes of data, which are not up to {_BLOCK_COUNT:,} whole blocks"
    signature, chunk_id, version, *checksums = _HEADER.unpack(header)
    if signature not in (_SIGNATURE_3, _SIGNATURE_4):
        return f"the signature {signature!r}"
    if file_name != f"chunk_{chunk_id:016X}_{version:08X}.mfs":
        return f"the header of chunk {chunk_id:016X}_{version:08X}"
    excess_checksums = set(checksums[data_size // _BLOCK_SIZE :]) - {0, _ZEROS_CHECKSUM}
    if signature == _SIGNATURE_4 and excess_checksums:
        return "the checksum of a block beyond its end"
    return ""


def _mark_data_blocks(chunk: ChunkFile) -> list[bool]:
    has_data, offset = [False] * _BLOCK_COUNT, 0
    while offset < CHUNK_SIZE and (span := chunk.find_data(offset)):
        end_index = min(-(-span[1] // _BLOCK_SIZE), _BLOCK_COUNT)
        for index in range(span[0] // _BLOCK_SIZE, end_index):
            has_data[index] = True
        offset = end_index * _BLOCK_SIZE
    return has_data
