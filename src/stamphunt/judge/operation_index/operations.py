"""A block's writes and reads, put together from the few pages of the log that concern it."""

from collections.abc import Iterable, Sequence
from functools import partial

import numpy as np

from stamphunt.judge.operation_index.assembly import (
    LogEntry,
    assemble_operations,
    decode_stamp,
    list_entries,
)
from stamphunt.judge.operation_index.keys import PAGE_RECORDS
from stamphunt.judge.operation_index.log_reader import LogReader, select_covering
from stamphunt.judge.ordering.rows import select_rows
from stamphunt.judge.results import UNFENCED_UNKNOWN, WRITE_OPEN, BlockStates
from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.content import PREFILL_STAMP
from stamphunt.model.explanation import BlockExplanation
from stamphunt.model.findings import Operation
from stamphunt.model.layout import Layout, split_address
from stamphunt.model.records import RecordKind

MAX_STAMPS = 64
_EVIDENCE_PAGES_BEFORE = 8
_EVIDENCE_PAGES_AFTER = 2
_EVIDENCE_OPERATIONS = 24
_EXPLANATION_PAGES = 24
_EXPLANATION_OPERATIONS = 50
_MAX_WRITE_PAGES = 512
_RECORDS_PER_OPERATION = 8  # how many records are decoded for each operation that is returned


class OperationFinder:
    def __init__(self, reader: LogReader) -> None:
        self._reader = reader

    async def find_evidence(
        self, address: int, stamps: Sequence[int], log_position: int
    ) -> list[Operation]:
        """Return the writes of `stamps` and the operations around `log_position`, by begin."""
        return await self._find_operations(
            address, stamps, log_position, _EVIDENCE_PAGES_BEFORE, _EVIDENCE_OPERATIONS
        )

    async def find_writes_since(self, address: int, stamp: int) -> list[Operation]:
        """Return the write of `stamp`, and each write with an outcome after its intent in the log.

        Return none if a part of those records is lost, or they exceed _MAX_WRITE_PAGES.
        """
        if not (stamp_pages := await self._reader.find_stamp_pages([stamp])):
            return []
        reader, addresses = self._reader, np.array([address])
        block_pages, has_later_pages = await reader.find_block_pages(
            address, min(stamp_pages) * PAGE_RECORDS, 1, _MAX_WRITE_PAGES
        )
        if has_later_pages:
            return []

        def select_entries(entries: RecordArray) -> RecordArray:
            entries = _select_requests(addresses, entries)
            kinds = entries["kind"]
            return entries[
                (kinds <= RecordKind.WRITE_FENCED) | (kinds >= RecordKind.WRITE_NOT_ISSUED)
            ]

        pages = stamp_pages.union(block_pages)
        selected = list_entries(await reader.read_entries(pages, select_entries))
        # `pages` may lack the begin of a fenced write, or the cancellation of a planned one.
        incomplete = {entry.operation for entry in selected} - {
            key
            for key, item in assemble_operations(selected, address).items()
            if not is_unsettled(item)
        }
        other_pages = await reader.find_stamp_pages(incomplete) - pages
        selected += list_entries(await reader.read_entries(other_pages, select_entries))
        operations = assemble_operations(sorted(selected), address)
        operations = await self._apply_writer_ends(address, selected, operations)
        return [] if reader.has_missed_records else list(operations.values())

    async def explain_block(
        self, layout: Layout, state: BlockStates, position: int, history_lost: bool
    ) -> BlockExplanation:
        """`state` is that of one block at `position`."""
        address, stamps = int(state.addresses[0]), state.get_stamps(0)
        file_index, block = split_address(address)
        operations = await self._find_operations(
            address, stamps, self._reader.end_position, _EXPLANATION_PAGES, _EXPLANATION_OPERATIONS
        )
        return BlockExplanation(
            file=layout.get_path(file_index),
            block=block,
            shard=layout.get_shard(address),
            position=position,
            legal_stamps=list(map(decode_stamp, stamps)),
            has_open_write=bool(state.flags[0] & WRITE_OPEN),
            has_unfenced_unknown_write=bool(state.flags[0] & UNFENCED_UNKNOWN),
            history_lost=history_lost or self._reader.has_missed_records,
            operations=operations,
        )

    async def _find_operations(
        self, address: int, stamps: Sequence[int], log_position: int, page_count: int, limit: int
    ) -> list[Operation]:
        reader, addresses = self._reader, np.array([address])
        stamp_set = set([stamp for stamp in stamps if stamp > PREFILL_STAMP][:MAX_STAMPS])
        block_pages, has_later_pages = await reader.find_block_pages(
            address, log_position, page_count, _EVIDENCE_PAGES_AFTER
        )
        stamp_pages = await reader.find_stamp_pages(stamp_set)
        entries = await reader.read_entries(
            stamp_pages.union(block_pages), partial(_select_requests, addresses)
        )

        # The window has every record of the block between its ends, so its outcomes are right.
        window = _select_window(entries[select_covering(entries, addresses)], block_pages)
        split = int(window["log_position"].searchsorted(log_position, "right"))
        entry_count = limit * _RECORDS_PER_OPERATION
        near_ids = window["operation"][max(split - entry_count, 0) : split + entry_count]
        selected = list_entries(entries[np.isin(entries["operation"], [*near_ids, *stamp_set])])
        position = int(window["end"][split - 1]) if split else 0

        operations = assemble_operations(selected, address)
        candidates = [
            key for key, item in operations.items() if not (has_later_pages and is_unsettled(item))
        ]
        nearest = sorted(candidates, key=lambda key: _get_distance(operations[key], position))
        # More than `limit` operations may overlap the violating read at `log_position`.
        required = stamp_set.union(
            window["operation"][window["log_position"] == log_position].tolist()
        )
        kept = required.intersection(operations).union(nearest[:limit])
        operations = {key: operations[key] for key in kept}
        operations = await self._apply_writer_ends(address, selected, operations)
        return sorted((operations[key] for key in kept), key=lambda item: item.begin)

    async def _apply_writer_ends(
        self, address: int, selected: list[LogEntry], operations: dict[int, Operation]
    ) -> dict[int, Operation]:
        """Assemble `selected` again with the closes and fences of unsettled `operations`."""
        reader = self._reader
        if unsettled := {key for key, item in operations.items() if is_unsettled(item)}:
            writer_pages = await reader.find_writer_pages(
                {operations[key].writer for key in unsettled},
                min(entry.log_position for entry in selected if entry.operation in unsettled),
            )
            controls = list_entries(await reader.read_entries(writer_pages, select_writer_ends))
            operations = assemble_operations(sorted([*selected, *controls]), address)
        return operations


def _select_requests(addresses: Int64Array, entries: RecordArray) -> RecordArray:
    """Return all entries of the requests that cover one of `addresses`."""
    operations = entries["operation"]
    return select_rows(
        entries, np.isin(operations, operations[select_covering(entries, addresses)])
    )


def select_writer_ends(entries: RecordArray) -> RecordArray:
    kinds = RecordKind.WRITER_CLOSED, RecordKind.WRITER_FENCED
    return select_rows(entries, np.isin(entries["kind"], kinds))


def _select_window(entries: RecordArray, pages: Iterable[int]) -> RecordArray:
    """Return the entries in `pages`, without the intents that were journaled ahead."""
    kinds = RecordKind.WRITE_INTENT, RecordKind.WRITE_NOT_ISSUED
    is_planned = np.isin(entries["kind"], kinds) & (entries["number"] == 0)
    is_inside = np.isin(entries["log_position"] // PAGE_RECORDS, list(pages))
    window: RecordArray = entries[is_inside & ~is_planned]
    return window


def is_unsettled(operation: Operation) -> bool:
    return operation.outcome == "open" or (operation.outcome == "unknown" and not operation.fence)


def _get_distance(operation: Operation, position: int) -> int:
    end = position if operation.end is None else operation.end
    return max(operation.begin - position, position - end, 0)
