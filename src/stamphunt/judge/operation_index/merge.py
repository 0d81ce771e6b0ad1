"""Merges files of the operation index with `sorted_runs`, so that a lookup reads few of them."""

from collections.abc import Sequence
from itertools import takewhile
from pathlib import Path

from stamphunt.judge.content_store import ContentStore
from stamphunt.judge.operation_index import keys
from stamphunt.judge.operation_index.keys import MAX_RUN_PAGES, PAGE_RECORDS
from stamphunt.judge.operation_index.runs import BLOCK_VALUES, RunReader, RunWriter
from stamphunt.judge.protocol import RangeFile
from stamphunt.judge.sorted_runs import RunMerge, count_mergeable_runs
from stamphunt.model.arrays import Int64Array


def fits_in_run(start: int, end: int) -> bool:
    return end // PAGE_RECORDS - start // PAGE_RECORDS < MAX_RUN_PAGES


def select_merge(files: Sequence[RangeFile]) -> list[RangeFile]:
    """Return the suffix of `files` that should be merged."""
    fitting = takewhile(lambda file: fits_in_run(file.start, files[-1].end), reversed(files))
    count = count_mergeable_runs([file.entry_count for file in fitting])
    return list(files[len(files) - count :])


class _RebasedRun:
    """The entries of `file`, with their pages counted from the log position `start`."""

    def __init__(self, store: ContentStore, file: RangeFile, start: int) -> None:
        self._reader = RunReader(store, file.file)
        self._offset = file.start // PAGE_RECORDS - start // PAGE_RECORDS << 1

    def sample_keys(self, distance: int) -> Int64Array:
        samples: Int64Array = self._reader.first_values[:: max(distance // BLOCK_VALUES, 1)]
        return samples + self._offset

    def read_rows(self, start: int, end: int) -> Int64Array:
        [entries] = self._reader.read_ranges([(start - self._offset, end - self._offset)])
        return entries.reshape(-1, 1) + self._offset


class FileMerge:
    def __init__(self, store: ContentStore, runs: list[RangeFile], path: Path) -> None:
        """`path` is a new file outside the store, on the same file system."""
        self.runs = runs
        self._store = store
        self._path = path
        self._start = min(run.start for run in runs)
        self._merge = RunMerge([_RebasedRun(store, run, self._start) for run in reversed(runs)])
        self._stream = path.open("xb")
        self._writer = RunWriter(self._stream)

    def advance(self) -> RangeFile | None:
        """Merge one range of keys. After the last, add the result to the store and return it."""
        entries = self._merge.merge_next_rows().ravel()
        self._writer.add_values(entries[: keys.remove_duplicates(entries)])
        if not self._merge.is_complete:
            return None
        self._writer.write_table()
        self._stream.close()
        file, end = self._store.add_link(self._path), max(run.end for run in self.runs)
        return RangeFile(file, self._start, end, self._writer.value_count)

    def close(self) -> None:
        self._path.unlink(missing_ok=True)
        self._stream.close()
