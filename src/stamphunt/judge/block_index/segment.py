"""A segment: immutable sorted rows with their summary, in memory or in one mapped file.

The file's body is int64 words: the row count, the row width, the rows, and the summary.
"""

from bisect import bisect_right
from pathlib import Path

import numpy as np

from stamphunt.judge.block_index import kernels
from stamphunt.judge.block_index.files import IndexDirectory, get_body, map_file, verify_contents
from stamphunt.model.arrays import Int64Array

_ROWS_PER_FILTER_WORD = 5


def freeze_array(array: Int64Array) -> Int64Array:
    """Return a read-only view, so that kernels see the same type as for a mapped file."""
    view = np.ascontiguousarray(array, np.int64).view()
    view.flags.writeable = False
    return view


class IndexSegment:
    def __init__(self, rows: Int64Array, summary: Int64Array) -> None:
        self.rows = freeze_array(rows)
        self.summary = freeze_array(summary)
        self.first_key: int = rows.item(0, 0)
        self.last_key: int = rows.item(-1, 0)
        page_count = _count_pages(len(rows))
        self.maximum = int(summary[page_count : 2 * page_count].max())  # of the last column
        self._file: tuple[Path, memoryview] | None = None

    @classmethod
    def create(cls, rows: Int64Array) -> "IndexSegment":
        filter_size = len(rows) // _ROWS_PER_FILTER_WORD + 1
        summary = np.zeros(2 * _count_pages(len(rows)) + filter_size, np.int64)
        kernels.summarize_rows(freeze_array(rows), summary)
        return cls(rows, summary)

    @classmethod
    def open(cls, path: Path) -> "IndexSegment":
        contents = map_file(path)
        verify_contents(path, contents)
        segment = cls(*_split_body(contents))
        segment._file = path, contents
        return segment

    def save(self, files: IndexDirectory) -> Path:
        """Move the segment from memory to a file, unless it is in one already."""
        if self._file is None:
            parts = np.array(self.rows.shape), self.rows, self.summary
            path = files.write_file("segment", [part.data.cast("B") for part in parts])
            self._file = path, map_file(path)
            self.rows, self.summary = _split_body(self._file[1])
        return self._file[0]

    def get_table_entry(self) -> tuple[int, ...]:
        """Return its row in a table for `kernels.find_rows`. `save` moves the arrays."""
        addresses = self.rows.ctypes.data, self.summary.ctypes.data
        return *addresses, len(self.rows), len(self.summary), self.first_key, self.last_key

    def verify(self) -> None:
        if self._file is not None:
            verify_contents(*self._file)

    def release(self, files: IndexDirectory) -> None:
        if self._file is not None:
            files.release_file(*self._file)


def select_segment_paths(paths: list[Path], key: int) -> list[Path]:
    """Return the segments of a run that prove, once they are verified, what it has for `key`."""
    index = max(bisect_right(paths, key, key=_peek_first_key) - 1, 0)
    is_in_gap = index + 1 < len(paths) and IndexSegment.open(paths[index]).last_key < key
    return paths[index : index + 1 + is_in_gap]


def _peek_first_key(path: Path) -> int:
    return int.from_bytes(get_body(map_file(path))[16:24], "little", signed=True)


def _count_pages(row_count: int) -> int:
    return -(-row_count // kernels.PAGE_ROWS)


def _split_body(contents: memoryview) -> tuple[Int64Array, Int64Array]:
    words = np.frombuffer(get_body(contents), np.int64)
    end = 2 + words[0] * words[1]
    return words[2:end].reshape(words[0], words[1]), words[end:]
