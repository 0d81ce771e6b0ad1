"""A log-structured merge tree of int64 rows, with size-tiered, incremental compaction.

The first column is the key. A key may have several consecutive rows, and its value is all of its
rows in the newest run that has it.
"""

from bisect import bisect_right
from collections import deque
from concurrent.futures import Executor, Future
from pathlib import Path

import numpy as np

from stamphunt.judge.block_index import kernels
from stamphunt.judge.block_index.files import IndexDirectory
from stamphunt.judge.block_index.segment import IndexSegment, freeze_array
from stamphunt.model.arrays import Int64Array

MERGE_FAN_IN = 4
MERGE_STEP_ROWS = 1 << 17
SEGMENT_ROWS = 1 << 20
MAX_UNSAVED_ROWS = 1 << 15  # a smaller segment stays in memory, and only a checkpoint saves it
NO_END = (1 << 63) - 1


class _Run:
    """Segments with disjoint, ascending key ranges."""

    def __init__(self, segments: list[IndexSegment]) -> None:
        self.segments = segments
        self.first_keys = np.array([segment.first_key for segment in segments])
        self.last_keys = np.array([segment.last_key for segment in segments])
        self.row_count = sum(len(segment.rows) for segment in segments)
        self.is_merging = False


class _RunReader:
    def __init__(self, run: _Run) -> None:
        self.segments = deque(run.segments)
        self._offset = 0

    def peek_key(self, distance: int) -> int:
        """Return the key `distance` rows ahead, or the last key of the current segment."""
        rows = self.segments[0].rows
        return rows.item(min(self._offset + distance, len(rows) - 1), 0)

    def take_rows(self, last_key: int) -> Int64Array:
        segment, start = self.segments[0], self._offset
        end = self._offset = bisect_right(segment.rows[:, 0], last_key, start)
        if end == len(segment.rows):
            segment.verify()  # so that damaged rows never get a new, valid checksum
            self.segments.popleft()
            self._offset = 0
        return segment.rows[start:end]


class _Merge:
    """Merges adjacent runs in steps. They stay in use until it is complete."""

    def __init__(self, runs: list[_Run], width: int) -> None:
        self.runs = runs
        self.row_count = sum(run.row_count for run in runs)
        self.readers = [_RunReader(run) for run in runs]
        self.segments: list[IndexSegment] = []
        self.buffer = np.empty((0, width), np.int64)
        self.buffered_count = 0
        self.step: Future[None] | None = None  # until it is done, its thread owns the fields above
        for run in runs:
            run.is_merging = True

    def merge_next_rows(self) -> None:
        distance = MERGE_STEP_ROWS // len(self.readers)
        last_key = min(reader.peek_key(distance) for reader in self.readers)
        parts = [reader.take_rows(last_key) for reader in self.readers]
        self.readers = [reader for reader in self.readers if reader.segments]
        while len(parts) > 2:
            pairs = [parts[index : index + 2] for index in range(0, len(parts), 2)]
            parts = [freeze_array(_merge_pair(pair)) for pair in pairs]
        required_count = self.buffered_count + sum(map(len, parts))
        if required_count > len(self.buffer):
            capacity = max(required_count, min(self.row_count, SEGMENT_ROWS + 2 * MERGE_STEP_ROWS))
            buffer = np.empty((capacity, self.buffer.shape[1]), np.int64)
            buffer[: self.buffered_count] = self.buffer[: self.buffered_count]
            self.buffer = buffer
        self.buffered_count += len(_merge_pair(parts, self.buffer[self.buffered_count :]))


def _merge_pair(parts: list[Int64Array], output: Int64Array | None = None) -> Int64Array:
    """Merge one or two parts, the newer first."""
    newer, older = parts if len(parts) == 2 else (parts[0], parts[0][:0])
    if output is None:
        output = np.empty((len(newer) + len(older), newer.shape[1]), np.int64)
    return output[: kernels.merge_rows(newer, older, output)]


class SortedIndex:
    def __init__(self, files: IndexDirectory, width: int) -> None:
        self._files = files
        self._width = width
        self._runs: list[_Run] = []  # the newest first
        self._merges: list[_Merge] = []
        self._executor: Executor | None = None
        self._move: Future[None] | None = None  # of the newest large segment to its file
        self._build_table()

    @property
    def run_count(self) -> int:
        return len(self._runs)

    def set_executor(self, executor: Executor) -> None:
        """Write large segments, and do the steps of large merges, on its one thread."""
        self._executor = executor

    def add_rows(self, rows: Int64Array) -> None:
        """Take ownership of sorted `rows`, which replace all earlier rows with their keys."""
        if self._executor is not None and self._needs_file(rows):
            self._finish_move()
            segment = IndexSegment.create(rows)
            self._move = self._executor.submit(segment.move_to_file, self._files)
        elif len(rows):
            segment = self._create_segment(rows)
        else:
            return
        self._set_runs([_Run([segment]), *self._runs])

    def find_rows(self, keys: Int64Array) -> Int64Array:
        """Return the rows of the sorted, distinct `keys`: grouped by key, in any order of keys."""
        scratch = np.empty(len(keys) + kernels.SCRATCH_WORDS, np.int64)
        capacity = 2 * len(keys)
        while True:
            output = np.empty((capacity, self._width), np.int64)
            count = kernels.find_rows(self._table, keys, scratch, output)
            if count <= capacity:
                return output[:count]
            capacity = count

    def scan_keys(
        self, starts: Int64Array, ends: Int64Array, minimum: int, limit: int
    ) -> Int64Array:
        """Return the first `limit` keys in the extents that have a last column >= `minimum`.

        The extents are sorted and disjoint. A key's last column must not decrease over time.
        """
        starts, ends = freeze_array(starts), freeze_array(ends)
        keys = np.zeros(0, np.int64)
        for run in self._runs:
            firsts = ends.searchsorted(run.first_keys, "right")
            lasts = starts.searchsorted(run.last_keys, "right")
            for index in (firsts < lasts).nonzero()[0].tolist():
                segment, selected = run.segments[index], slice(firsts[index], lasts[index])
                if len(keys) == limit and (limit == 0 or segment.first_key > keys[-1]):
                    break
                if segment.maximum < minimum:
                    continue
                output = np.empty(min(limit, len(segment.rows)), np.int64)
                selected_ends = ends[selected]
                if len(keys) == limit:
                    selected_ends = freeze_array(np.minimum(selected_ends, keys[-1]))
                count = kernels.scan_keys(
                    segment.rows, segment.summary, starts[selected], selected_ends, minimum, output
                )
                if count:
                    parts = [freeze_array(part.reshape(-1, 1)) for part in (keys, output[:count])]
                    keys = _merge_pair(parts)[:limit, 0]
        return keys

    def find_scan_end(self, start: int, row_count: int) -> int:
        """Return a key above `start`, before which each run has at most about `row_count` rows."""
        end = NO_END
        for run in self._runs:
            remaining_count = row_count
            for segment in run.segments[run.last_keys.searchsorted(start) :]:
                index = bisect_right(segment.rows[:, 0], start) + remaining_count
                if index < len(segment.rows):
                    end = min(end, segment.rows.item(index, 0))
                    break
                remaining_count = index - len(segment.rows)
        return end

    def advance_merge(self) -> None:
        """Do one bounded step of the smallest merge in progress, or start it on the executor."""
        if self._move is not None and self._move.done():
            self._finish_move()
        if not self._merges:
            return
        merge = min(self._merges, key=lambda merge: merge.row_count)
        if self._executor is None or merge.row_count <= MAX_UNSAVED_ROWS:
            self._run_merge_step(merge)
        else:
            if merge.step is not None:
                if not merge.step.done():
                    return
                merge.step.result()
            if merge.readers:
                merge.step = self._executor.submit(self._run_merge_step, merge)
                return
        if not merge.readers:
            start = self._runs.index(merge.runs[0])
            end = start + len(merge.runs)
            self._merges.remove(merge)
            self._set_runs([*self._runs[:start], _Run(merge.segments), *self._runs[end:]])
            for run in merge.runs:
                for segment in run.segments:
                    segment.release(self._files)

    def save_runs(self) -> list[list[Path]]:
        self._finish_move()
        return [[segment.save(self._files) for segment in run.segments] for run in self._runs]

    def open_runs(self, runs: list[list[Path]]) -> None:
        self._set_runs([_Run([IndexSegment.open(path) for path in paths]) for paths in runs])

    def close(self) -> None:
        """The executor must be idle."""
        for segments in (
            *(run.segments for run in self._runs),
            *(m.segments for m in self._merges),
        ):
            for segment in segments:
                segment.close()
        self._merges, self._move = [], None
        self._set_runs([])

    def _needs_file(self, rows: Int64Array) -> bool:
        return self._files.directory is not None and len(rows) > MAX_UNSAVED_ROWS

    def _finish_move(self) -> None:
        if self._move is not None:
            self._move.result()
            self._move = None
            self._build_table()

    def _run_merge_step(self, merge: _Merge) -> None:
        """Changes only `merge`, so it may run on another thread."""
        remaining_rows = MERGE_STEP_ROWS // 2
        while merge.readers and remaining_rows > 0:
            remaining_rows += merge.buffered_count
            merge.merge_next_rows()
            remaining_rows -= merge.buffered_count
        if merge.buffered_count >= SEGMENT_ROWS or not merge.readers:
            merge.segments.append(self._create_segment(merge.buffer[: merge.buffered_count]))
            merge.buffered_count = 0

    def _set_runs(self, runs: list[_Run]) -> None:
        self._runs = runs
        self._build_table()
        self._start_merges()

    def _build_table(self) -> None:
        """The table has memory addresses, so the arrays at them are kept alive with it."""
        segments = [segment for run in self._runs for segment in run.segments]
        entries = [segment.get_table_entry() for segment in segments]
        self._table = np.array(entries, np.int64).reshape(-1, kernels.TABLE_WIDTH)
        self._table_arrays = [(segment.rows, segment.summary) for segment in segments]

    def _create_segment(self, rows: Int64Array) -> IndexSegment:
        """Return a segment that does not refer to the memory of `rows`."""
        if not self._needs_file(rows):
            return IndexSegment.create(rows.copy())
        segment = IndexSegment.create(rows)
        segment.move_to_file(self._files)
        return segment

    def _start_merges(self) -> None:
        """Merge groups of adjacent runs in which none is much larger than the newer ones."""
        group: list[_Run] = []
        for run in self._runs:
            if run.is_merging:
                group = []
                continue
            if group and run.row_count > 2 * max(member.row_count for member in group):
                group = []
            group.append(run)
            if len(group) == MERGE_FAN_IN:
                self._merges.append(_Merge(group, self._width))
                group = []
