"""Finds the content changes that a late read shows under `regular`.

A replay cannot: it lacks the fences of whole writers, and most reads of legal contents.
"""

import asyncio
import dataclasses
import math

import numpy as np

from stamphunt.judge.judge import Judge
from stamphunt.judge.operation_index.log_reader import LogReader
from stamphunt.judge.operation_index.operations import OperationFinder
from stamphunt.judge.ordering.replay_entries import (
    RESULT_KINDS,
    get_operations,
    read_late_results,
    select_writes,
)
from stamphunt.judge.ordering.rows import concatenate_rows, select_rows
from stamphunt.judge.results import BlockStates, ContentChange, LastRead
from stamphunt.model.arrays import RecordArray
from stamphunt.model.content import PREFILL_STAMP, ZEROS, make_stamp
from stamphunt.model.findings import Operation

# Of one slow path. A block that has no write for a heal window is in few pages.
_MAX_OVERWRITTEN_BLOCKS = 32
_MAX_BLOCK_PAGES = 128


async def find_content_changes(
    judge: Judge, reader: LogReader, late: RecordArray, states: BlockStates
) -> list[ContentChange]:
    """`late` has one row per block, and `states` has those blocks in ascending order.

    `judge` retains the late reads, to compare those that follow with them.
    """
    if judge.consistency != "regular" or judge.history_lost:
        return []
    undecided = states.list_undecided_addresses()
    if not len(late := select_rows(late, np.isin(late["address"], undecided))):
        return []
    reads = await read_late_results(reader, late)
    last_reads = {read.address: read for read in judge.find_last_reads(undecided)}
    changes = []
    fields = ["begin", "address", "content", "operation", "log_position", "flags"]
    for begin, address, content, operation, log_position, flags in sorted(reads[fields].tolist()):
        index = int(states.addresses.searchsorted(address))
        changed_position = states.changed_positions.item(index)
        if begin <= changed_position or content not in states.get_stamps(index):
            continue
        if (previous := last_reads.get(address)) and previous.content != content:
            change = ContentChange(
                position=judge.position,
                address=address,
                content=content,
                previous_content=previous.content,
                reader=operation,
                read_begin=begin,
                first_begin=min(begin, previous.begin),
                changed_position=changed_position,
                is_unacknowledged=not judge.is_acknowledged(address, content),
                log_position=log_position,
                record_flags=flags,
            )
            changes.append(change)
        last_reads[address] = LastRead(address, changed_position, begin, content)
    if reader.has_missed_records:
        return []
    for read in last_reads.values():
        judge.record_late_read(read)
    return changes


async def find_overwritten_changes(
    judge: Judge, reader: LogReader, window: RecordArray, late: RecordArray, states: BlockStates
) -> list[ContentChange]:
    """Like `find_content_changes`, for reads that a change of their block has followed.

    The judge has forgotten those, so they come from `window`, and the block's writes from the log.
    """
    if judge.consistency != "regular" or judge.history_lost or reader.has_missed_records:
        return []
    if not (pairs := await asyncio.to_thread(_list_differing_reads, window, late, states)):
        return []
    finder = OperationFinder(dataclasses.replace(reader))  # records that it misses cause no gap
    # A write of which the log has only the intent ends no later than its writer's fence.
    writer_end = await finder.find_last_writer_end()
    writes_by_address: dict[int, list[Operation]] = {}
    changes = []
    for reads in pairs:
        address, first_begin = reads["address"].item(0), reads["begin"].item(0)
        if address not in writes_by_address:
            if len(writes_by_address) == _MAX_OVERWRITTEN_BLOCKS:
                break
            writes_by_address[address] = await finder.find_all_writes(address, _MAX_BLOCK_PAGES)
        writes = {
            make_stamp(write.writer, write.sequence): write
            for write in writes_by_address[address]
            if write.begin <= reads["end"].max()
        }
        write_end = max(map(_get_final_position, writes.values()), default=math.inf)
        changed_position = max(write_end, writer_end)
        initial_stamp = PREFILL_STAMP if judge.select_prefilled(np.array([address]))[0] else ZEROS
        previous_content, content = reads["content"].tolist()
        if changed_position >= first_begin or not (
            {previous_content, content} <= _list_legal_stamps(writes, initial_stamp)
        ):
            continue
        change = ContentChange(
            position=judge.position,
            address=address,
            content=content,
            previous_content=previous_content,
            reader=reads["operation"].item(1),
            read_begin=reads["begin"].item(1),
            first_begin=first_begin,
            changed_position=int(changed_position),
            is_unacknowledged=content in writes and writes[content].outcome == "unknown",
            log_position=reads["log_position"].item(1),
            record_flags=reads["flags"].item(1),
        )
        changes.append(change)
    return changes


def _list_differing_reads(
    window: RecordArray, late: RecordArray, states: BlockStates
) -> list[RecordArray]:
    """Return the pairs of successive reads, one of them late, that differ without a write.

    Their block has changed since the first one began, and has no write that can still land.
    """
    reads = select_rows(window, np.isin(window["kind"], RESULT_KINDS) & (window["content"] >= 0))
    rows = concatenate_rows([reads, select_writes(window)])
    rows = rows.take(np.lexsort((rows["begin"], rows["address"])))
    addresses, is_read = rows["address"], np.isin(rows["kind"], RESULT_KINDS)
    is_late = get_operations(rows).select_in(get_operations(late))
    blocks = states.addresses.searchsorted(addresses)
    is_first = is_read[:-1] & is_read[1:] & (is_late[:-1] | is_late[1:])
    is_first &= (np.diff(addresses) == 0) & (np.diff(rows["content"]) != 0)
    is_first &= ((rows["begin"] <= states.changed_positions[blocks]) & (states.flags[blocks] == 0))[
        :-1
    ]
    pairs = []
    for index in np.flatnonzero(is_first).tolist():
        pair = rows[index : index + 2]
        block = slice(*addresses.searchsorted([addresses[index], addresses[index] + 1]))
        is_concurrent = rows["begin"][block] <= pair["end"].max()
        is_concurrent &= rows["end"][block] >= pair["begin"][0]
        if not (is_concurrent & ~is_read[block]).any():
            pairs.append(pair)
    return pairs


def _get_final_position(write: Operation) -> float:
    """Return a position after which `write` cannot land, or infinity if the log proves none."""
    if not write.timing or write.end is None or (write.outcome == "unknown" and not write.fence):
        return math.inf
    return max(write.end, write.fence or 0)


def _list_legal_stamps(writes: dict[int, Operation], initial_stamp: int) -> set[int]:
    """Return the contents that the block may have once none of `writes` can land."""
    begins = [write.begin for write in writes.values() if write.outcome == "acknowledged"]
    stamps = {
        stamp
        for stamp, write in writes.items()
        if write.outcome != "refused" and _get_final_position(write) >= max(begins, default=0)
    }
    return stamps if begins else stamps | {initial_stamp}
