"""Merges runs of the operation index in bounded steps, so that a lookup reads few of them."""

from collections import deque
from collections.abc import Sequence
from itertools import pairwise
from pathlib import Path

import numpy as np

from stamphunt.judge.content_store import ContentStore
from stamphunt.judge.operation_index import keys
from stamphunt.judge.operation_index.keys import MAX_RUN_PAGES, PAGE_RECORDS
from stamphunt.judge.operation_index.runs import RunReader, RunWriter
from stamphunt.judge.protocol import RangeFile

ENTRY_LIMIT = keys.WRITER_CLASS + 1 << keys.CLASS_SHIFT

_FAN_IN = 4
_STEP_BLOCKS = 32


def fits_in_run(start: int, end: int) -> bool:
    return end // PAGE_RECORDS - start // PAGE_RECORDS < MAX_RUN_PAGES


def select_merge(runs: Sequence[RangeFile]) -> list[RangeFile]:
    """Return the longest suffix of `runs` that has _FAN_IN times the entries of its first run."""
    total = sum(run.entry_count for run in runs)
    for index, run in enumerate(runs):
        if total >= _FAN_IN * run.entry_count and fits_in_run(run.start, runs[-1].end):
            return list(runs[index:])
        total -= run.entry_count
    return []


class RunMerge:
    def __init__(self, store: ContentStore, runs: list[RangeFile], path: Path) -> None:
        """`path` is a new file outside the store, on the same file system."""
        self.runs = runs
        self._store = store
        self._path = path
        self._readers = [RunReader(store, run.file) for run in runs]
        first_values = np.sort(np.concatenate([item.first_values for item in self._readers]))
        # A step ends between two keys, because the pages within a key are renumbered.
        splits = first_values[::_STEP_BLOCKS] >> keys.KEY_SHIFT << keys.KEY_SHIFT
        self._steps = deque(pairwise([*np.unique(splits).tolist(), ENTRY_LIMIT]))
        self._stream = path.open("xb")
        self._writer = RunWriter(self._stream)

    def advance(self) -> RangeFile | None:
        """Merge one range of keys. After the last, add the result to the store and return it."""
        bounds, start = [self._steps.popleft()], min(run.start for run in self.runs)
        entries = np.concatenate(
            [
                reader.read_ranges(bounds)[0]
                + (run.start // PAGE_RECORDS - start // PAGE_RECORDS << 1)
                for run, reader in zip(self.runs, self._readers, strict=True)
            ]
        )
        entries.sort()
        self._writer.add_values(entries[: keys.remove_duplicates(entries)])
        if self._steps:
            return None
        self._writer.write_table()
        self._stream.flush()
        file = self._store.add_link(self._path)
        return RangeFile(file, start, max(run.end for run in self.runs), self._writer.value_count)

    def close(self) -> None:
        self._path.unlink(missing_ok=True)
        self._stream.close()
