"""Finds the content changes that a late read shows under `regular`.

A replay cannot: it lacks the fences of whole writers, and most reads of legal contents.
"""

import numpy as np

from stamphunt.judge.judge import Judge
from stamphunt.judge.operation_index.log_reader import LogReader
from stamphunt.judge.ordering.replay_entries import read_late_results
from stamphunt.judge.ordering.rows import select_rows
from stamphunt.judge.results import BlockStates, ContentChange, LastRead
from stamphunt.model.arrays import RecordArray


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
