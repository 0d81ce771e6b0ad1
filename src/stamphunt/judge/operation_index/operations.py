"""A block's writes and reads, put together from the few pages of the log that concern it."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from stamphunt.journal.client import HistoryLostError
from stamphunt.judge.operation_index.index import OperationIndex
from stamphunt.judge.operation_index.keys import PAGE_RECORDS
from stamphunt.judge.results import UNFENCED_UNKNOWN, WRITE_OPEN, BlockStates
from stamphunt.model.arrays import RecordArray
from stamphunt.model.content import PREFILL_STAMP, split_stamp
from stamphunt.model.explanation import BlockExplanation
from stamphunt.model.findings import Operation, Stamp
from stamphunt.model.layout import Layout, split_address
from stamphunt.model.records import RecordKind

MAX_STAMPS = 64
_EVIDENCE_PAGES_BEFORE = 8
_EVIDENCE_PAGES_AFTER = 2
_EVIDENCE_OPERATIONS = 24
_EXPLANATION_PAGES = 24
_EXPLANATION_OPERATIONS = 50
_RECORDS_PER_OPERATION = 8  # how many records are decoded for each operation that is returned

_Row = tuple[int, int, int, int]  # position, kind, operation, content

_OUTCOMES: dict[int, Any] = {
    RecordKind.WRITE_ACKNOWLEDGED: "acknowledged",
    RecordKind.WRITE_REFUSED: "refused",
    RecordKind.WRITE_UNKNOWN: "unknown",
    RecordKind.WRITE_FENCED: "unknown",
    RecordKind.READ_RESULT: "returned",
    RecordKind.READ_FAILED: "failed",
    RecordKind.READ_ABANDONED: "abandoned",
}


def decode_stamp(stamp: int) -> Stamp:
    return Stamp(*split_stamp(stamp))


def assemble_operations(rows: Iterable[_Row]) -> dict[int, Operation]:
    """Return, by ID, the operations whose begin is in `rows`, which are in position order."""
    operations: dict[int, Operation] = {}
    for position, kind, operation_id, content in rows:
        if kind in (RecordKind.WRITER_CLOSED, RecordKind.WRITER_FENCED):
            for item in operations.values():
                if item.writer == content:
                    _close_operation(item, position, kind == RecordKind.WRITER_FENCED)
        elif operation := operations.get(operation_id):
            is_late = kind in (RecordKind.WRITE_ACKNOWLEDGED, RecordKind.WRITE_REFUSED)
            if kind in _OUTCOMES and (
                operation.outcome == "open" or (operation.outcome == "unknown" and is_late)
            ):
                operation.outcome, operation.end = _OUTCOMES[kind], position
                if kind == RecordKind.READ_RESULT and content >= 0:
                    operation.returned = decode_stamp(content)
            if kind == RecordKind.WRITE_FENCED:
                _close_operation(operation, position, is_fenced=True)
        elif kind in (RecordKind.WRITE_INTENT, RecordKind.READ_BEGIN):
            writer, sequence = split_stamp(operation_id)
            operations[operation_id] = Operation(
                type="write" if kind == RecordKind.WRITE_INTENT else "read",
                writer=writer,
                sequence=sequence,
                begin=position,
                outcome="open",
            )
    return operations


def _close_operation(operation: Operation, position: int, is_fenced: bool) -> None:
    if operation.outcome == "open":
        operation.outcome = "unknown" if operation.type == "write" else "abandoned"
        operation.end = position
    if is_fenced and operation.outcome == "unknown" and operation.fence is None:
        operation.fence = position


@dataclass(kw_only=True)
class OperationFinder:
    index: OperationIndex
    end_position: int  # records from here on are ignored
    read_records: Callable[[int, int], Awaitable[RecordArray]]  # (position, max_records)
    run_lookup: Callable[..., Awaitable[Any]]  # calls a method of the index on its thread

    async def find_evidence(
        self, address: int, stamps: Sequence[int], position: int
    ) -> list[Operation]:
        """Return the writes of `stamps` and the operations around `position`, by begin."""
        return await self._find_operations(
            address, stamps, position, _EVIDENCE_PAGES_BEFORE, _EVIDENCE_OPERATIONS
        )

    async def explain_block(
        self, layout: Layout, state: BlockStates, history_lost: bool
    ) -> BlockExplanation:
        """`state` is that of one block at `end_position`."""
        address, stamps = int(state.addresses[0]), state.get_stamps(0)
        file_index, block = split_address(address)
        return BlockExplanation(
            file=layout.get_path(file_index),
            block=block,
            shard=layout.get_shard(address),
            position=self.end_position,
            legal_stamps=list(map(decode_stamp, stamps)),
            has_open_write=bool(state.flags[0] & WRITE_OPEN),
            has_unfenced_unknown_write=bool(state.flags[0] & UNFENCED_UNKNOWN),
            history_lost=history_lost,
            operations=await self._find_operations(
                address, stamps, self.end_position, _EXPLANATION_PAGES, _EXPLANATION_OPERATIONS
            ),
        )

    async def _find_operations(
        self, address: int, stamps: Sequence[int], position: int, page_count: int, limit: int
    ) -> list[Operation]:
        stamp_set = set([stamp for stamp in stamps if stamp > PREFILL_STAMP][:MAX_STAMPS])
        block_pages, has_later_pages = await self.run_lookup(
            self.index.find_block_pages, address, position, page_count, _EVIDENCE_PAGES_AFTER
        )
        stamp_pages = await self.run_lookup(self.index.find_stamp_pages, stamp_set)
        rows = await self._read_rows(address, stamp_pages.union(block_pages))

        # The window has every record of the block between its ends, so its outcomes are right.
        window_pages = set(block_pages)
        window = [row for row in rows if row[2] and row[0] // PAGE_RECORDS in window_pages]
        split = sum(row[0] <= position for row in window)
        row_count = limit * _RECORDS_PER_OPERATION
        is_truncated = has_later_pages or len(window) > split + row_count
        selected = set(window[max(split - row_count, 0) : split + row_count])
        selected.update(row for row in rows if row[2] in stamp_set)

        operations = assemble_operations(sorted(selected))
        if is_truncated:
            operations = {
                key: item
                for key, item in operations.items()
                if key in stamp_set or not _is_unsettled(item)
            }
        nearest = sorted(operations, key=lambda key: _get_distance(operations[key], position))
        kept = stamp_set.intersection(operations).union(nearest[:limit])
        if unsettled := [operations[key] for key in kept if _is_unsettled(operations[key])]:
            writer_pages = await self.run_lookup(
                self.index.find_writer_pages,
                {item.writer for item in unsettled},
                min(item.begin for item in unsettled),
            )
            control_rows = [
                row for row in await self._read_rows(address, writer_pages) if not row[2]
            ]
            operations = assemble_operations(sorted(selected.union(control_rows)))
        return sorted((operations[key] for key in kept), key=lambda item: item.begin)

    async def _read_rows(self, address: int, pages: Iterable[int]) -> list[_Row]:
        parts = await asyncio.gather(*(self._read_page(address, page) for page in sorted(pages)))
        return [row for part in parts for row in part]

    async def _read_page(self, address: int, page: int) -> list[_Row]:
        """Return the records of the block, and those that close or fence a writer."""
        position = page * PAGE_RECORDS
        end = min(position + PAGE_RECORDS, self.end_position)
        rows: list[_Row] = []
        while position < end:
            try:
                records = await self.read_records(position, end - position)
            except HistoryLostError as error:
                position = max(error.resume_position, position + 1)
                continue
            if not len(records):
                await asyncio.sleep(0.05)  # a new leader may not know the committed position yet
            kinds, offsets = records["kind"], address - records["address"]
            indexes = np.flatnonzero(
                (kinds <= RecordKind.READ_LATE) & (offsets >= 0) & (offsets < records["count"])
                | (kinds == RecordKind.WRITER_CLOSED)
                | (kinds == RecordKind.WRITER_FENCED)
            )
            columns = (records[name][indexes].tolist() for name in ("kind", "operation", "content"))
            rows.extend(zip((indexes + position).tolist(), *columns, strict=True))
            position += len(records)
        return rows


def _is_unsettled(operation: Operation) -> bool:
    return operation.outcome == "open" or (operation.outcome == "unknown" and not operation.fence)


def _get_distance(operation: Operation, position: int) -> int:
    end = position if operation.end is None else operation.end
    return max(operation.begin - position, position - end, 0)
