"""Finds, for many wrong blocks at once, the few operations that decide what each finding says."""

import asyncio
from collections.abc import Iterator, Sequence

import numpy as np

from stamphunt.judge.operation_index.assembly import LogEntry, assemble_operations, list_entries
from stamphunt.judge.operation_index.index import pair_covered_keys
from stamphunt.judge.operation_index.keys import PAGE_RECORDS
from stamphunt.judge.operation_index.log_reader import LogReader, select_covering
from stamphunt.judge.operation_index.operations import is_unsettled, select_writer_ends
from stamphunt.judge.ordering.rows import concatenate_rows, select_rows
from stamphunt.judge.protocol import DecisiveOperations, OperationQuery
from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.content import PREFILL_STAMP
from stamphunt.model.findings import Operation
from stamphunt.model.records import RecordKind

# Of one block, from the write of the found content on. The deciding operations are the first ones.
_MAX_PAGES_PER_BLOCK = 256
_QUERIES_PER_STEP = 512  # the judge applies a slice of the log between two steps


async def find_decisive_operations(
    reader: LogReader, queries: Sequence[OperationQuery]
) -> DecisiveOperations:
    """Return these operations for each query, whatever else is queried or journaled later:

    * the writes of its content and its stamps, and its reader;
    * the first acknowledged write that began after the content's write had ended;
    * the first and last read of each of the stamps, unless both of these writes are acknowledged
      and the second one ended before the reader began.
    """
    operations = _BlockOperations(reader, await _read_entries(reader, queries), queries)
    list_indexes: dict[tuple[int, ...], int] = {}
    result = DecisiveOperations([], [])
    for index, query in enumerate(queries):
        selected = await operations.select_decisive(query)
        key = tuple(map(id, selected))
        if key not in list_indexes:
            list_indexes[key] = len(result.operation_lists)
            result.operation_lists.append(selected)
        result.list_indexes.append(list_indexes[key])
        if index % _QUERIES_PER_STEP == 0:
            await asyncio.sleep(0)
    return result


async def _read_entries(reader: LogReader, queries: Sequence[OperationQuery]) -> RecordArray:
    addresses = np.unique([query.address for query in queries])

    def select_entries(entries: RecordArray) -> RecordArray:
        return select_rows(entries, select_covering(entries, addresses))

    stamps = {stamp for query in queries for stamp in (query.content, *query.stamps)}
    pages = await reader.find_stamp_pages([stamp for stamp in stamps if stamp > PREFILL_STAMP])
    pages |= {query.log_position // PAGE_RECORDS for query in queries if query.log_position >= 0}
    entries = await reader.read_entries(pages, select_entries)

    ids, first_indexes = np.unique(entries["operation"], return_index=True)
    first_pages = entries["log_position"][first_indexes] // PAGE_RECORDS
    pages_by_id = dict(zip(ids.tolist(), first_pages.tolist(), strict=True))
    stamped = [query for query in queries if query.content >= 0]
    block_pages = await reader.run_lookup(
        reader.index.find_following_pages,
        np.array([query.address for query in stamped], np.int64),
        np.array([pages_by_id.get(query.content, 0) for query in stamped], np.int64),
        _MAX_PAGES_PER_BLOCK,
    )
    later_entries = await reader.read_entries(block_pages - pages, select_entries)
    entries = concatenate_rows([entries, later_entries])
    return entries.take(np.lexsort((entries["log_position"], entries["operation"])))


class _Completions:
    """The entries of some kinds by block, in the order of their ends."""

    def __init__(self, entries: RecordArray, addresses: Int64Array, kinds: Sequence[int]) -> None:
        selected = np.flatnonzero(np.isin(entries["kind"], kinds))
        starts = entries["address"][selected]
        rows, owners = pair_covered_keys(starts, starts + entries["count"][selected], addresses)
        rows = selected[rows]
        order = np.lexsort((entries["end"][rows], owners))
        self.ends, self.contents, self.operation_ids = (
            entries[name][rows[order]] for name in ("end", "content", "operation")
        )
        offsets = owners[order].searchsorted(np.arange(len(addresses) + 1)).tolist()
        self._ranges = dict(zip(addresses.tolist(), map(slice, offsets, offsets[1:]), strict=True))

    def select_range(self, address: int, after: int, until: int) -> slice:
        """Return the entries of the block with `after` < end <= `until`."""
        block = self._ranges[address]
        start, end = self.ends[block].searchsorted((min(after, until), until), "right").tolist()
        return slice(block.start + start, block.start + end)


class _BlockOperations:
    """Assembles each operation once for all blocks that have the same entries of it."""

    def __init__(
        self, reader: LogReader, entries: RecordArray, queries: Sequence[OperationQuery]
    ) -> None:
        """`entries` are sorted by operation and log position."""
        addresses = np.unique([query.address for query in queries])
        self._reader = reader
        self._entries = entries
        self._operation_ids = np.ascontiguousarray(entries["operation"])
        self._writes = _Completions(entries, addresses, [RecordKind.WRITE_ACKNOWLEDGED])
        self._reads = _Completions(
            entries, addresses, [RecordKind.READ_RESULT, RecordKind.READ_LATE]
        )
        self._entries_by_id: dict[int, list[LogEntry]] = {}
        self._operations: dict[tuple[int, ...], Operation | None] = {}  # by log positions
        self._writer_ends: dict[int, list[LogEntry]] = {}

    async def select_decisive(self, query: OperationQuery) -> list[Operation]:
        """Return the operations in the order of their begins. Equal ones are the same object."""
        stamps = [query.content, *query.stamps]
        selected = {
            key: await self._get_operation(key, query.address)
            for key in (*stamps, query.reader)
            if key > PREFILL_STAMP
        }
        write, is_replaced = selected.get(query.content), False
        read = selected.get(query.reader)
        for end in _list_ends(write) if query.content >= 0 else ():
            for key in self._iterate_write_ids(query, end):
                operation = await self._get_operation(key, query.address)
                if operation and operation.begin > end:
                    selected[key] = operation
                    is_replaced |= not read or (operation.end or read.begin) < read.begin
                    break
        if write and not (is_replaced and write.outcome == "acknowledged"):
            for key in self._iterate_read_ids(query, stamps):
                selected[key] = await self._get_operation(key, query.address)
        return sorted(filter(None, selected.values()), key=lambda item: item.begin)

    def _iterate_write_ids(self, query: OperationQuery, after: int) -> Iterator[int]:
        writes = self._writes.select_range(query.address, after, query.position)
        return map(int, self._writes.operation_ids[writes])

    def _iterate_read_ids(self, query: OperationQuery, stamps: list[int]) -> Iterator[int]:
        reads = self._reads.select_range(query.address, -1, query.position)
        for stamp in stamps:
            ids = self._reads.operation_ids[reads][self._reads.contents[reads] == stamp].tolist()
            yield from ids[:1] + ids[-1:]

    async def _get_operation(self, operation_id: int, address: int) -> Operation | None:
        if operation_id not in self._entries_by_id:
            start, end = self._operation_ids.searchsorted((operation_id, operation_id + 1))
            self._entries_by_id[operation_id] = list_entries(self._entries[start:end])
        entries = [
            entry
            for entry in self._entries_by_id[operation_id]
            if entry.address <= address < entry.address + entry.block_count
        ]
        key = tuple(entry.log_position for entry in entries)
        if key not in self._operations:
            operation = assemble_operations(entries, address).get(operation_id)
            if operation and is_unsettled(operation):
                entries = sorted(entries + await self._get_writer_ends(operation.writer))
                operation = assemble_operations(entries, address).get(operation_id)
            self._operations[key] = operation
        return self._operations[key]

    async def _get_writer_ends(self, writer: int) -> list[LogEntry]:
        if writer not in self._writer_ends:
            first_position = int(self._entries["log_position"].min())
            pages = await self._reader.find_writer_pages([writer], first_position)
            entries = await self._reader.read_entries(pages, select_writer_ends)
            self._writer_ends[writer] = list_entries(entries[entries["content"] == writer])
        return self._writer_ends[writer]


def _list_ends(write: Operation | None) -> set[int]:
    """Return when the call of `write` ended, and its write fence. The prefill precedes all."""
    if write is None:
        return {-1}
    return {position for position in (write.end, write.fence) if position is not None}
