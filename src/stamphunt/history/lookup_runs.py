"""Files of sorted integers, in compressed blocks that can be read one by one.

A file is its blocks, a compressed table of each block's first value and end offset, and the length
of that table. A block holds the differences of its values, byte-transposed. Every Zstandard frame
has a checksum.
"""

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import numpy as np
import zstandard

from stamphunt.history.file_store import DamagedFileError, FileStore
from stamphunt.history.protocol import StoredFile
from stamphunt.model.arrays import Int64Array

_BLOCK_VALUES = 4096
_LENGTH_BYTES = 4


def encode_run(values: Int64Array) -> bytes:
    compressor = zstandard.ZstdCompressor(level=1, write_checksum=True)
    frames = []
    for start in range(0, len(values), _BLOCK_VALUES):
        block = values[start : start + _BLOCK_VALUES]
        differences = np.zeros_like(block)
        np.subtract(block[1:], block[:-1], out=differences[1:])
        frames.append(compressor.compress(differences.view(np.uint8).reshape(-1, 8).T.tobytes()))
    ends = np.cumsum([len(frame) for frame in frames], dtype=np.int64)
    table = compressor.compress(values[::_BLOCK_VALUES].tobytes() + ends.tobytes())
    return b"".join([*frames, table, len(table).to_bytes(_LENGTH_BYTES, "little")])


def read_ranges(
    store: FileStore, file: StoredFile, bounds: Sequence[tuple[int, int]]
) -> list[Int64Array]:
    """Return the values in each range [low, high). Raises DamagedFileError."""
    decompressor = zstandard.ZstdDecompressor()
    with _open_run(store, file) as descriptor:
        table_end = file.size - _LENGTH_BYTES
        length = int.from_bytes(os.pread(descriptor, _LENGTH_BYTES, table_end), "little")
        table = decompressor.decompress(os.pread(descriptor, length, table_end - length))
        first_values, ends = np.frombuffer(table, np.int64).reshape(2, -1)
        blocks: dict[int, Int64Array] = {}

        def read_block(index: int) -> Int64Array:
            if index not in blocks:
                start = ends[index - 1] if index else 0
                data = decompressor.decompress(os.pread(descriptor, ends[index] - start, start))
                transposed = np.frombuffer(data, np.uint8).reshape(8, -1).T
                differences = transposed.copy().view(np.int64).ravel()
                differences[0] = first_values[index]
                blocks[index] = differences.cumsum()
            return blocks[index]

        results = []
        for bound, (first, end) in zip(bounds, first_values.searchsorted(bounds), strict=True):
            parts = map(read_block, range(max(first - 1, 0), end))
            values = np.concatenate([first_values[:0], *parts])
            results.append(values[slice(*values.searchsorted(bound))])
        return results


@contextmanager
def _open_run(store: FileStore, file: StoredFile) -> Iterator[int]:
    path = store.get_path(file.digest)
    try:
        with path.open("rb", buffering=0) as stream:
            yield stream.fileno()
    except (OSError, ValueError, MemoryError, zstandard.ZstdError) as error:
        raise DamagedFileError(f"{path} is damaged: {error}", file) from error
