"""The operation index: which pages of a shard's log concern a block, a stamp or a writer.

New entries collect in a buffer of fixed size, which is then sorted into an immutable run file.
Full runs are merged, so their number is logarithmic. Lookups go from the newest run to the oldest.
Those of a block or a writer stop once they have enough. Not thread-safe.
"""

from collections.abc import Collection, Iterator, Sequence
from pathlib import Path

import numpy as np

from stamphunt.judge.content_store import ContentStore
from stamphunt.judge.failure_guard import FailureGuard
from stamphunt.judge.operation_index import keys
from stamphunt.judge.operation_index.keys import MAX_RUN_PAGES, PAGE_RECORDS
from stamphunt.judge.operation_index.merge import FileMerge, fits_in_run, select_merge
from stamphunt.judge.operation_index.runs import RunReader, encode_run
from stamphunt.judge.protocol import RangeFile
from stamphunt.judge.sorted_runs import NO_KEY
from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.layout import Layout
from stamphunt.model.records import RECORD_DTYPE

_BUFFER_ENTRIES = 1 << 22
_SORTED_PIECE_ENTRIES = 1 << 16
_FILL_RECORDS = 1 << 16

_Bounds = Sequence[tuple[int, int]]


def load_kernels() -> None:
    entries = np.zeros(2, np.int64)
    keys.fill_entries(np.zeros(1, RECORD_DTYPE), 0, 1, entries)
    keys.remove_duplicates(entries)


def get_absorbable_files(
    files: Sequence[RangeFile], buffer_entries: int = _BUFFER_ENTRIES
) -> list[RangeFile]:
    """Return the newest runs, which `add_records` and `write_files` may have to read."""
    totals = np.cumsum([run.entry_count for run in reversed(files)])
    return list(files[len(files) - int(totals.searchsorted(buffer_entries, "right")) :])


def pair_covered_keys(
    starts: Int64Array, ends: Int64Array, sorted_keys: Int64Array
) -> tuple[Int64Array, Int64Array]:
    """Return the indexes of each range `[starts[i], ends[i])` and of each key within it."""
    first_keys = sorted_keys.searchsorted(starts)
    counts = sorted_keys.searchsorted(ends) - first_keys
    offsets = np.repeat(first_keys - np.cumsum(counts) + counts, counts)
    return np.repeat(np.arange(len(starts)), counts), offsets + np.arange(len(offsets))


def _decode_block_ranges(entries: Int64Array) -> tuple[Int64Array, Int64Array]:
    """Return the first block key of each entry of a length class, and a key after its last one."""
    key, key_classes = entries >> keys.KEY_SHIFT, entries >> keys.CLASS_SHIFT
    starts = key >> 4 & keys.BLOCK_KEY_MASK
    return starts, starts + ((key & 15) + 1 << 4 * np.maximum(key_classes - 1, 0))


def _make_block_bounds(blocks: Int64Array) -> list[tuple[int, int]]:
    """Return disjoint bounds for the entries that may cover one of the ascending block keys."""
    bounds = []
    for key_class in range(keys.LENGTH_CLASS_COUNT):
        gaps = np.flatnonzero(np.diff(blocks) > 16**key_class)
        firsts = np.maximum(blocks[np.append(0, gaps + 1)] + 1 - 16**key_class, 0)
        for first, last in zip(firsts.tolist(), blocks[np.append(gaps, -1)].tolist(), strict=True):
            bounds.append(_make_bounds(key_class, first << 4, last << 4 | 15))
    return bounds


def _make_bounds(key_class: int, first_key: int, last_key: int) -> tuple[int, int]:
    base = key_class << keys.CLASS_SHIFT
    return base + (first_key << keys.KEY_SHIFT), base + (last_key + 1 << keys.KEY_SHIFT)


def _get_pages(entries: Int64Array, start: int) -> Int64Array:
    pages: Int64Array = (entries >> 1) % MAX_RUN_PAGES + start // PAGE_RECORDS
    return pages


class OperationIndex(FailureGuard):
    def __init__(
        self,
        layout: Layout,
        store: ContentStore,
        files: Sequence[RangeFile] = (),
        buffer_entries: int = _BUFFER_ENTRIES,
    ) -> None:
        """`files` is a result of `write_files`."""
        self._file_blocks = layout.file_blocks
        self._store = store
        self._buffer_entries = buffer_entries
        self._buffer = np.empty(buffer_entries + 2 * _FILL_RECORDS, np.int64)
        self._entry_count = 0
        self._piece_ends = [0]  # the buffer is sorted between these indexes
        self._start = self._end = 0  # the positions that the buffer covers
        self._merge: FileMerge | None = None
        self.files = list(files)

    def add_records(self, position: int, records: RecordArray) -> None:
        for offset in range(0, len(records), _FILL_RECORDS):
            part = records[offset : offset + _FILL_RECORDS]
            start = position + offset
            if not fits_in_run(self._start, start + len(part)):
                self._flush_buffer()
            if not self._entry_count:
                self._start = start
            self._entry_count += keys.fill_entries(
                part,
                start - self._start // PAGE_RECORDS * PAGE_RECORDS,
                self._file_blocks,
                self._buffer[self._entry_count :],
            )
            self._end = start + len(part)
            if self._entry_count >= self._buffer_entries:
                self._flush_buffer()

    def write_files(self) -> list[RangeFile]:
        """Return files that hold every entry. Only the last few differ from the previous result."""
        self._flush_buffer()
        return list(self.files)

    def advance_merge(self, temporary_path: Path) -> bool:
        """Do one step of a merge, which reads old runs. Return False if there is none to do."""
        absorbable_count = len(get_absorbable_files(self.files, self._buffer_entries))
        if self._merge is None:
            if not (runs := select_merge(self.files[: len(self.files) - absorbable_count])):
                return False
            self._merge = FileMerge(self._store, runs, temporary_path)
        runs = self._merge.runs
        if runs[-1] not in self.files:  # the buffer has absorbed it after all
            self.close()
        elif merged := self._merge.advance():
            index = self.files.index(runs[0])
            self.files = [*self.files[:index], merged, *self.files[index + len(runs) :]]
            self.close()
        return True

    def close(self) -> None:
        """End the merge in progress. Lookups remain possible."""
        merge, self._merge = self._merge, None
        if merge:
            merge.close()

    def find_block_pages(
        self, address: int, position: int, count_before: int, count_after: int
    ) -> tuple[list[int], bool]:
        """Return the block's pages around `position`, and whether later ones were left out."""
        block = keys.compute_block_key(address, self._file_blocks)
        bounds = _make_block_bounds(np.array([block]))
        page = position // PAGE_RECORDS
        before: set[int] = set()
        after: set[int] = set()
        for start, ranges in self._search_runs(bounds):
            for entries in ranges:
                if len(entries):
                    covers = _decode_block_ranges(entries)[1] > block
                    found = np.unique(_get_pages(entries[covers], start))
                    split = int(found.searchsorted(page, "right"))
                    before.update(found[max(split - count_before - 1, 0) : split].tolist())
                    after.update(found[split : split + count_after + 1].tolist())
            if len(before) > count_before:
                break
        pages = sorted(before)[-count_before:] + sorted(after)[:count_after]
        return pages, len(after) > count_after

    def find_following_pages(
        self, addresses: Int64Array, first_pages: Int64Array, max_count: int
    ) -> set[int]:
        """Return the first `max_count` pages of each block, from its item of `first_pages` on."""
        if not len(addresses):
            return set()
        blocks = np.array(
            [keys.compute_block_key(address, self._file_blocks) for address in addresses.tolist()]
        )
        order = np.argsort(blocks)
        blocks, first_pages = blocks[order], first_pages[order]
        pairs = [np.zeros(0, np.int64)]  # the index in `blocks` is in the high half
        for start, ranges in self._search_runs(_make_block_bounds(blocks)):
            entries = np.concatenate(ranges)
            rows, owners = pair_covered_keys(*_decode_block_ranges(entries), blocks)
            pages = _get_pages(entries, start)[rows]
            pairs.append((owners << 32 | pages)[pages >= first_pages[owners]])
            if start // PAGE_RECORDS < first_pages.min():
                break
        owners, pages = np.divmod(np.unique(np.concatenate(pairs)), 1 << 32)
        is_early = np.arange(len(owners)) - owners.searchsorted(owners) < max_count
        return set(np.unique(pages[is_early]).tolist())

    def find_stamp_pages(self, stamps: Collection[int]) -> set[int]:
        """Return the pages with any record of the writes of `stamps`.

        Every run is searched, because a newer write may have the same truncated key.
        """
        stamp_keys = set(map(keys.compute_stamp_key, stamps))
        bounds = [_make_bounds(keys.STAMP_CLASS, key, key) for key in stamp_keys]
        pages: set[int] = set()
        for start, ranges in self._search_runs(bounds):
            pages.update(_get_pages(np.concatenate(ranges), start).tolist())
        return pages

    def find_writer_pages(self, writers: Collection[int], position: int) -> set[int]:
        """Return the pages from `position` on that close or fence one of `writers`."""
        bounds = [_make_bounds(keys.WRITER_CLASS, writer, writer) for writer in writers]
        pages: set[int] = set()
        for start, ranges in self._search_runs(bounds):
            pages.update(_get_pages(np.concatenate(ranges), start).tolist())
            if start <= position:
                break
        return {page for page in pages if page >= position // PAGE_RECORDS}

    def _search_runs(self, bounds: _Bounds) -> Iterator[tuple[int, list[Int64Array]]]:
        """Yield each run's start and its entries within `bounds`, the newest run first."""
        if not bounds:
            return
        if self._entry_count:
            yield self._start, self._search_buffer(bounds)
        for run in reversed(self.files):
            yield run.start, RunReader(self._store, run.file).read_ranges(bounds)

    def _search_buffer(self, bounds: _Bounds) -> list[Int64Array]:
        self._buffer[self._piece_ends[-1] : self._entry_count].sort()
        ends = [*self._piece_ends, self._entry_count]
        if ends[-1] - ends[-2] >= _SORTED_PIECE_ENTRIES:
            self._piece_ends = ends
        parts: list[list[Int64Array]] = [[] for _ in bounds]
        for piece in np.split(self._buffer[: ends[-1]], ends[1:-1]):
            for part, (low, high) in zip(parts, piece.searchsorted(bounds).tolist(), strict=True):
                part.append(piece[low:high])
        return [np.concatenate(part) for part in parts]

    def _flush_buffer(self) -> None:
        if not self._entry_count:
            return
        # Absorb the small runs of earlier checkpoints, like the carry of a binary counter.
        while (
            self.files
            and (run := self.files[-1]).entry_count <= self._entry_count
            and run.entry_count + self._entry_count <= self._buffer_entries
            and fits_in_run(run.start, self._end)
        ):
            [entries] = RunReader(self._store, run.file).read_ranges([(0, NO_KEY)])
            page_offset = self._start // PAGE_RECORDS - run.start // PAGE_RECORDS
            self._buffer[: self._entry_count] += page_offset << 1
            self._buffer[self._entry_count : self._entry_count + len(entries)] = entries
            self._entry_count += len(entries)
            self._start = self.files.pop().start
        entries = self._buffer[: self._entry_count]
        entries.sort()
        entries = entries[: keys.remove_duplicates(entries)]
        file = self._store.add_bytes(encode_run(entries))
        self.files.append(RangeFile(file, self._start, self._end, len(entries)))
        self._entry_count, self._piece_ends = 0, [0]
        self._buffer = np.empty_like(self._buffer)  # frees the pages that were touched
