"""Files of sorted integers, in compressed blocks that can be read one by one.

A file is its blocks, a compressed table of each block's first value and end offset, and the length
of that table. A block holds the differences of its values, byte-transposed. Every Zstandard frame
has a checksum.
"""

import io
import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import BinaryIO

import numpy as np
import zstandard

from stamphunt.judge.content_store import ContentStore, DamagedFileError
from stamphunt.judge.protocol import StoredFile
from stamphunt.model.arrays import Int64Array

BLOCK_VALUES = 4096
_LENGTH_BYTES = 4


class RunWriter:
    def __init__(self, stream: BinaryIO) -> None:
        self._stream = stream
        self._compressor = zstandard.ZstdCompressor(level=1, write_checksum=True)
        self._first_values: list[int] = []
        self._ends: list[int] = []
        self.value_count = 0

    def add_values(self, values: Int64Array) -> None:
        """`values` ascend, and are larger than all earlier ones."""
        for start in range(0, len(values), BLOCK_VALUES):
            block = values[start : start + BLOCK_VALUES]
            differences = np.zeros_like(block)
            np.subtract(block[1:], block[:-1], out=differences[1:])
            planes = differences.view(np.uint8).reshape(-1, 8).T.tobytes()
            self._stream.write(self._compressor.compress(planes))
            self._first_values.append(block.item(0))
            self._ends.append(self._stream.tell())
        self.value_count += len(values)

    def write_table(self) -> None:
        words = np.array([self._first_values, self._ends], np.int64)
        table = self._compressor.compress(words.tobytes())
        self._stream.write(table + len(table).to_bytes(_LENGTH_BYTES, "little"))


def encode_run(values: Int64Array) -> bytes:
    stream = io.BytesIO()
    writer = RunWriter(stream)
    writer.add_values(values)
    writer.write_table()
    return stream.getvalue()


class RunReader:
    """Keeps the table in memory, and no file open. Everything raises DamagedFileError."""

    def __init__(self, store: ContentStore, file: StoredFile) -> None:
        self._path = store.get_path(file.digest)
        self._file = file
        with self._open_file() as descriptor:
            table_end = file.size - _LENGTH_BYTES
            length = int.from_bytes(os.pread(descriptor, _LENGTH_BYTES, table_end), "little")
            table = zstandard.decompress(os.pread(descriptor, length, table_end - length))
            self.first_values, self._ends = np.frombuffer(table, np.int64).reshape(2, -1)

    def read_ranges(self, bounds: Sequence[tuple[int, int]]) -> list[Int64Array]:
        """Return the values in each range [low, high)."""
        decompressor = zstandard.ZstdDecompressor()
        blocks: dict[int, Int64Array] = {}

        def read_block(index: int) -> Int64Array:
            if index not in blocks:
                start, end = self._ends[index - 1] if index else 0, self._ends[index]
                data = decompressor.decompress(os.pread(descriptor, end - start, start))
                transposed = np.frombuffer(data, np.uint8).reshape(8, -1).T
                differences = transposed.copy().view(np.int64).ravel()
                differences[0] = self.first_values[index]
                blocks[index] = differences.cumsum()
            return blocks[index]

        results = []
        block_ranges = self.first_values.searchsorted(bounds).tolist()
        with self._open_file() as descriptor:
            for bound, (first, end) in zip(bounds, block_ranges, strict=True):
                parts = map(read_block, range(max(first - 1, 0), end))
                values = np.concatenate([self.first_values[:0], *parts])
                results.append(values[slice(*values.searchsorted(bound))])
        return results

    @contextmanager
    def _open_file(self) -> Iterator[int]:
        try:
            with self._path.open("rb", buffering=0) as stream:
                yield stream.fileno()
        except (OSError, ValueError, MemoryError, zstandard.ZstdError) as error:
            raise DamagedFileError(f"{self._path} is damaged: {error}", self._file) from error
