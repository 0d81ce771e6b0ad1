"""Reads the pages of a shard's log that the operation index names."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np

from stamphunt.journal.errors import HistoryLostError
from stamphunt.judge.operation_index.index import OperationIndex
from stamphunt.judge.operation_index.keys import PAGE_RECORDS
from stamphunt.judge.ordering.batch_format import LOOKBACK_RECORDS
from stamphunt.judge.ordering.entries import ENTRY_DTYPE, decode_entries
from stamphunt.judge.ordering.rows import concatenate_rows
from stamphunt.model.arrays import BoolArray, Int64Array, RecordArray
from stamphunt.model.records import PAYLOAD_BYTES_PER_RECORD, RECORD_DTYPE

_CONCURRENT_PAGES = 16

EntryFilter = Callable[[RecordArray], RecordArray]


async def call_directly(function: Callable[..., Any], *arguments: object) -> Any:
    """A `LogReader.run_lookup` for an index that no other thread uses."""
    return function(*arguments)


def select_covering(entries: RecordArray, addresses: Int64Array) -> BoolArray:
    """Mark the entries that cover one of the ascending `addresses`."""
    starts = entries["address"]
    is_covering: BoolArray = addresses.searchsorted(starts) < addresses.searchsorted(
        starts + entries["count"]
    )
    return is_covering


@dataclass(kw_only=True)
class LogReader:
    index: OperationIndex
    end_position: int  # entries from this log position on are ignored
    read_records: Callable[[int, int], Awaitable[RecordArray]]  # (log position, max_records)
    run_lookup: Callable[..., Awaitable[Any]] = call_directly  # calls a method of the index
    has_missed_records: bool = False  # a part of the log that was needed is lost

    async def wait_for_files(self) -> None:
        """Wait until the judge has all files of the checkpoint that it has restored."""
        await self.run_lookup(int)

    async def find_block_pages(
        self, address: int, log_position: int, count_before: int, count_after: int
    ) -> tuple[list[int], bool]:
        result: tuple[list[int], bool] = await self.run_lookup(
            self.index.find_block_pages, address, log_position, count_before, count_after
        )
        return result

    async def find_stamp_pages(self, stamps: Collection[int]) -> set[int]:
        return set(await self.run_lookup(self.index.find_stamp_pages, stamps))

    async def find_writer_pages(self, writers: Collection[int], log_position: int) -> set[int]:
        return set(await self.run_lookup(self.index.find_writer_pages, writers, log_position))

    async def read_entries(self, pages: Iterable[int], select: EntryFilter) -> RecordArray:
        """Return the entries that `select` keeps. It gets those of each page, in log order."""
        pages = sorted(page for page in pages if page * PAGE_RECORDS < self.end_position)
        parts = [np.zeros(0, ENTRY_DTYPE)]
        for start in range(0, len(pages), _CONCURRENT_PAGES):
            reads = map(self._read_page, pages[start : start + _CONCURRENT_PAGES])
            parts += map(select, await asyncio.gather(*reads))
        return concatenate_rows(parts)

    async def read_payload(self, owner_position: int) -> RecordArray:
        """Return the PAYLOAD records of the record at `owner_position`; none if they are lost."""
        start = owner_position + 1
        for _, first in await self.read_ranges(start, start + 1):
            length = 1 - (-int(first["address"][0]) // PAYLOAD_BYTES_PER_RECORD)
            for _, records in await self.read_ranges(start, start + length):
                if len(records) == length:
                    return records
        return np.zeros(0, RECORD_DTYPE)

    async def _read_page(self, page: int) -> RecordArray:
        start = page * PAGE_RECORDS
        end = min(start + PAGE_RECORDS, self.end_position)
        ranges = await self.read_ranges(max(start - LOOKBACK_RECORDS, 0), end)
        parts = [decode_entries(records, position) for position, records in ranges]
        entries = concatenate_rows([np.zeros(0, ENTRY_DTYPE), *parts])
        return entries[entries["log_position"].searchsorted(start) :]

    async def read_ranges(self, position: int, end: int) -> list[tuple[int, RecordArray]]:
        """Return the log position and the records of each range that is not lost."""
        return (await self.read_chunk(position, end))[0]

    async def read_chunk(
        self, position: int, end: int
    ) -> tuple[list[tuple[int, RecordArray]], int]:
        """Return the result of `read_ranges`, and `end` or the end of a gap that covers it."""
        ranges: list[tuple[int, list[RecordArray]]] = [(position, [])]
        while position < end:
            try:
                records = await self.read_records(position, end - position)
            except HistoryLostError as error:
                position, self.has_missed_records = max(error.resume_position, position + 1), True
                ranges.append((position, []))
                continue
            if not len(records):
                await asyncio.sleep(0.05)  # a new leader may not know the committed position yet
            ranges[-1][1].append(records)
            position += len(records)
        return [(start, concatenate_rows(parts)) for start, parts in ranges if parts], position
