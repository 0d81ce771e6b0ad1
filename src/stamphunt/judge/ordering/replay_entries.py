"""Selects the entries of the log that the slow path replays.

Leaving operations out only removes constraints, so a replay invents no violation, provided that a
read is included only together with the writes that it returned.
"""

import asyncio
from collections.abc import AsyncIterator
from functools import partial
from typing import NamedTuple

import numpy as np

from stamphunt.judge.operation_index.keys import PAGE_RECORDS
from stamphunt.judge.operation_index.log_reader import LogReader, expand_blocks, select_covering
from stamphunt.judge.ordering.rows import concatenate_rows, select_rows
from stamphunt.model.arrays import BoolArray, Int64Array, RecordArray
from stamphunt.model.content import PREFILL_STAMP, SECTOR_SIZE, ZEROS, is_piece
from stamphunt.model.layout import Layout
from stamphunt.model.records import FLAG_HAS_PAYLOAD, RecordKind, decode_payload
from stamphunt.stamp.blocks import is_mix_of
from stamphunt.stamp.pieces import BlockPiece, complete_piece, list_edge_stamps

RESULT_KINDS = RecordKind.READ_RESULT, RecordKind.READ_LATE
_PAGES_BEFORE_WINDOW = 16
_MAX_WINDOW_PAGES = 2048  # a host stops its load within seconds, so its late calls are among them
_BLOCK_PAGES_BEFORE_WINDOW = 4
_PIECE_PAGES_BEFORE_WINDOW = 64  # a piece may not name the write that it returned
_WRITES_AFTER_LATE_CALLS = 2  # per block; they overwrite every version that was in doubt
_STAMP_WORD = 3  # of a sector


class BlockValues(NamedTuple):
    """Blocks, each with a stamp or an operation."""

    addresses: Int64Array
    values: Int64Array

    def get_tuples(self) -> list[tuple[int, int]]:
        return list(zip(self.addresses.tolist(), self.values.tolist(), strict=True))

    def select_in(self, other: "BlockValues") -> BoolArray:
        addresses, values = (
            np.unique(np.concatenate(columns), return_inverse=True)[1]
            for columns in zip(self, other, strict=True)
        )
        own_keys, other_keys = np.split(addresses * len(values) + values, [len(self.values)])
        return np.isin(own_keys, other_keys)


def get_operations(rows: RecordArray) -> BlockValues:
    return BlockValues(rows["address"], rows["operation"])


def _get_contents(rows: RecordArray) -> BlockValues:
    return BlockValues(rows["address"], rows["content"])


def _select_results(rows: RecordArray) -> RecordArray:
    return select_rows(rows, np.isin(rows["kind"], RESULT_KINDS))


def select_writes(rows: RecordArray) -> RecordArray:
    kinds = rows["kind"]
    is_write = (kinds <= RecordKind.WRITE_FENCED) | (kinds >= RecordKind.WRITE_NOT_ISSUED)
    return select_rows(rows, is_write)


def _select_blocks(addresses: Int64Array, entries: RecordArray) -> RecordArray:
    """Return an entry for each of the ascending `addresses` that an entry covers."""
    entries = expand_blocks(select_rows(entries, select_covering(entries, addresses)))
    return select_rows(entries, select_covering(entries, addresses))


class _WindowFilter:
    """Keeps a block's calls until it has been overwritten after its last late call."""

    def __init__(self, late: RecordArray) -> None:
        self._addresses, blocks = np.unique(late["address"], return_inverse=True)
        self._last_ends = np.zeros(len(self._addresses), np.int64)
        np.maximum.at(self._last_ends, blocks, late["end"])
        self._later_write_counts = np.zeros(len(self._addresses), np.int64)
        self._late_operations = np.sort(late["operation"])

    def select_entries(self, entries: RecordArray) -> RecordArray:
        entries = _select_blocks(self._addresses, select_rows(entries, entries["clock_id"] != 0))
        blocks = self._addresses.searchsorted(entries["address"])
        is_later = entries["begin"] > self._last_ends[blocks]
        is_kept = ~is_later | (self._later_write_counts[blocks] < _WRITES_AFTER_LATE_CALLS)
        is_write = entries["kind"] == RecordKind.WRITE_ACKNOWLEDGED.value
        np.add.at(self._later_write_counts, blocks[is_later & is_write], 1)
        indexes = self._late_operations.searchsorted(entries["content"])
        returns_late_write = self._late_operations.take(indexes, mode="clip") == entries["content"]
        # Invalid bytes may have been accepted as a mix with a late write.
        return select_rows(entries, is_kept | returns_late_write | (entries["content"] < 0))


class _ReplayWindow(NamedTuple):
    complete: RecordArray  # writes, and the reads that can be replayed without older writes
    unjudged_reads: RecordArray  # late, and with a content that the judge does not allow
    dependent_reads: RecordArray  # other reads that a late call precedes, and so may contradict


def _select_after_late_call(reads: RecordArray, late: RecordArray) -> BoolArray:
    """Mark the reads that began at or after the end of a late call on their block."""
    late = late.take(np.lexsort((late["end"], late["address"])))
    first_ends = late["end"][late["address"].searchsorted(reads["address"])]
    is_after: BoolArray = reads["begin"] >= first_ends
    return is_after


def _split_window(window: RecordArray, late: RecordArray, legal: BlockValues) -> _ReplayWindow:
    writes, reads = select_writes(window), _select_results(window)
    is_late = get_operations(reads).select_in(get_operations(late))
    has_write = _get_contents(reads).select_in(get_operations(writes))
    is_unjudged = is_late & ~has_write & ~_get_contents(reads).select_in(legal)
    is_complete = (has_write | np.isin(reads["content"], (ZEROS, PREFILL_STAMP))) & ~is_unjudged
    is_dependent = ~is_complete & ~is_unjudged & _select_after_late_call(reads, late)
    return _ReplayWindow(
        concatenate_rows([writes, select_rows(reads, is_complete)]),
        select_rows(reads, is_unjudged),
        select_rows(reads, is_dependent),
    )


def _get_first_page(late: RecordArray) -> int:
    return max(int(late["start_position"].min()) // PAGE_RECORDS - _PAGES_BEFORE_WINDOW, 0)


async def read_window(reader: LogReader, late: RecordArray) -> RecordArray:
    """Return the timed entries, one per block, around the calls of `late`: one row per block."""
    first_page = _get_first_page(late)
    end_page = min((reader.end_position - 1) // PAGE_RECORDS + 1, first_page + _MAX_WINDOW_PAGES)
    reader.has_skipped_pages = end_page * PAGE_RECORDS < reader.end_position
    pages = {*range(first_page, end_page), *(late["log_position"] // PAGE_RECORDS).tolist()}
    return await reader.read_entries(pages, _WindowFilter(late).select_entries)


async def collect_entries(
    layout: Layout, reader: LogReader, entries: RecordArray, late: RecordArray, legal: BlockValues
) -> RecordArray:
    """Return one entry per block for the writes and the read results that are replayed.

    `late` has one row per block, and `legal` the stamps that the judge allows for those blocks.
    `entries` is the result of `read_window`.
    """
    first_page = _get_first_page(late)
    window = await asyncio.to_thread(_split_window, entries, late, legal)

    reads = concatenate_rows([window.unjudged_reads, window.dependent_reads])
    blocks = np.unique(reads["address"])
    older_pages: set[int] = set()
    piece_blocks = {block for block, item in _get_contents(reads).get_tuples() if is_piece(item)}
    for address in blocks.tolist() if first_page else ():
        count = (
            _PIECE_PAGES_BEFORE_WINDOW if address in piece_blocks else _BLOCK_PAGES_BEFORE_WINDOW
        )
        block_pages, _ = await reader.find_block_pages(
            address, first_page * PAGE_RECORDS - 1, count, 0
        )
        older_pages.update(block_pages)
    older = await reader.read_entries(older_pages, partial(_select_blocks, blocks))
    stamps = np.concatenate(
        [
            reads["content"],
            _select_results(older)["content"],
            select_writes(older)["operation"],
            legal.values[np.isin(legal.addresses, blocks)],
            *[_list_stamps(layout, *item) async for item in _read_payloads(reader, reads)],
        ]
    )
    stamp_pages = await reader.find_stamp_pages(set(stamps[stamps > PREFILL_STAMP].tolist()))
    others = await reader.read_entries(stamp_pages, partial(_select_blocks, blocks))
    entries = concatenate_rows([window.complete, select_writes(others)])
    dependent_reads = await _select_explained_reads(
        layout, reader, window.dependent_reads, get_operations(select_writes(entries))
    )
    return concatenate_rows([entries, window.unjudged_reads, dependent_reads])


async def read_late_results(reader: LogReader, late: RecordArray) -> RecordArray:
    """Return the entries, with their intervals, of the reads in `late`: one row per block."""
    pages = set((late["log_position"] // PAGE_RECORDS).tolist())
    entries = await reader.read_entries(pages, partial(_select_blocks, np.unique(late["address"])))
    reads = _select_results(select_rows(entries, entries["clock_id"] != 0))
    return select_rows(reads, get_operations(reads).select_in(get_operations(late)))


async def _select_explained_reads(
    layout: Layout, reader: LogReader, reads: RecordArray, writes: BlockValues
) -> RecordArray:
    """Return the reads whose content is one of `writes`, or a mix of them."""
    mixes = []
    async for address, content, data in _read_payloads(reader, reads):
        stamps = {ZEROS, PREFILL_STAMP, *writes.values[writes.addresses == address].tolist()}
        if is_piece(content):
            data = complete_piece(layout, address, BlockPiece.decode_payload(data), sorted(stamps))
        if len(data) == layout.block_size and await asyncio.to_thread(
            is_mix_of, layout, address, data, stamps
        ):
            mixes.append((address, content))
    contents = _get_contents(reads)
    is_mix = contents.select_in(BlockValues(*np.array(mixes, np.int64).reshape(-1, 2).T))
    return select_rows(reads, contents.select_in(writes) | is_mix)


async def _read_payloads(
    reader: LogReader, reads: RecordArray
) -> AsyncIterator[tuple[int, int, bytes]]:
    """Yield the address, content ID and bytes of each invalid content that has a payload."""
    reads = select_rows(reads, reads["flags"] & FLAG_HAS_PAYLOAD > 0)
    positions = dict(zip(_get_contents(reads).get_tuples(), reads["log_position"], strict=True))
    for (address, content), position in positions.items():
        if len(records := await reader.read_payload(int(position))):
            yield address, content, decode_payload(records, owner_index=-1)


def _list_stamps(layout: Layout, address: int, content: int, data: bytes) -> Int64Array:
    """Return the stamps in invalid bytes, which may be a legal mix of those writes."""
    edge_stamps: list[int] = []
    if is_piece(content):
        piece = BlockPiece.decode_payload(data)
        edge_stamps = list_edge_stamps(layout, address, piece)
        data = complete_piece(layout, address, piece, [ZEROS])
    words = np.frombuffer(data, np.int64)
    sector_stamps = words[_STAMP_WORD :: SECTOR_SIZE // words.itemsize]
    return np.union1d(sector_stamps, np.array(edge_stamps, np.int64))
