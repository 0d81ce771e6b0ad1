"""A client's per-request work: records for begins and outcomes, stamps, and verification.

`state` holds a writer's constants, and from index NUMBERS on its last record number per shard.
A request makes at most one record per block, which bounds the size of `records`.
"""

from typing import Any

import numpy as np
from numba import njit

from stamphunt.model.arrays import ByteArray, Int64Array, RecordArray
from stamphunt.model.content import make_stamp
from stamphunt.model.layout import BLOCK_MASK, Layout, compute_shard
from stamphunt.model.records import RecordKind, encode_server
from stamphunt.stamp.kernels import fill_block, identify_block
from stamphunt.targets.protocol import BlockStatus
from stamphunt.workload.requests import (
    ADDRESS,
    ANY_ADDRESS,
    IS_COMPLETE,
    IS_RARE,
    KIND,
    OFFSET,
    READ_BEFORE_WRITE,
    SCHEDULED_MICROSECONDS,
    SEQUENCE,
    SERVED_BY,
    WRITE,
)

_RUN_ID, _BLOCK_WORDS, _REGION_BLOCKS, _STAMP_BASE, _NUMBERS = range(5)
_MAX_RECORD_BLOCKS = 0xFFFF
_NO_RECORD = 0

_compute_shard: Any = njit(inline="always")(compute_shard)
_encode_server = njit(inline="always")(encode_server)


def create_writer_state(layout: Layout, writer: int) -> Int64Array:
    constants = [layout.run_id, layout.block_size // 8, layout.region_blocks, make_stamp(writer, 0)]
    return np.array(constants + [0] * layout.shard_count, np.int64)


@njit(cache=True)
def append_range(
    state: Int64Array,
    records: RecordArray,
    record_count: int,
    kind: int,
    address: int,
    block_count: int,
    sequence: int,
    content: int,
) -> int:
    """Append one numbered record per region of the range. Return the new record count."""
    region_blocks = state[_REGION_BLOCKS]
    while block_count > 0:
        region_rest = region_blocks - (address & BLOCK_MASK) % region_blocks
        count = min(block_count, region_rest, _MAX_RECORD_BLOCKS)
        number_index = _NUMBERS + _compute_shard(address, region_blocks, len(state) - _NUMBERS)
        state[number_index] += 1
        record = records[record_count]
        record["address"] = address
        record["content"] = content
        record["operation"] = state[_STAMP_BASE] | sequence
        record["number"] = state[number_index] & 0xFFFFFFFF
        record["count"] = count
        record["kind"] = kind
        record["flags"] = 0
        record_count += 1
        address += count
        block_count -= count
    return record_count


@njit(cache=True)
def append_begins(
    state: Int64Array, records: RecordArray, table: Int64Array, request_count: int
) -> int:
    """Store each request's WRITE_INTENT or READ_BEGIN. Return the record count."""
    record_count = 0
    for index in range(request_count):
        is_write = table[KIND, index] == WRITE
        record_count = append_range(
            state,
            records,
            record_count,
            RecordKind.WRITE_INTENT.value if is_write else RecordKind.READ_BEGIN.value,
            table[ADDRESS, index],
            table[OFFSET, index + 1] - table[OFFSET, index],
            table[SEQUENCE, index],
            0,
        )
    return record_count


@njit(cache=True)
def fill_writes(
    state: Int64Array, table: Int64Array, request_count: int, buffer: ByteArray
) -> None:
    words = buffer.view(np.uint64)
    block_words = state[_BLOCK_WORDS]
    for index in range(request_count):
        if table[KIND, index] != WRITE:
            continue
        stamp = state[_STAMP_BASE] | table[SEQUENCE, index]
        base_address = table[ADDRESS, index] - table[OFFSET, index]
        for offset in range(table[OFFSET, index], table[OFFSET, index + 1]):
            block = words[offset * block_words : (offset + 1) * block_words]
            fill_block(block, state[_RUN_ID], base_address + offset, stamp)


@njit(cache=True)
def _classify_block(is_write: bool, status: int, content: int, is_late: bool) -> int:
    """Return the record kind of a block's outcome. A timeout has already ended a late request."""
    if is_write:
        if status == BlockStatus.OK.value:
            return RecordKind.WRITE_ACKNOWLEDGED.value
        if status == BlockStatus.REFUSED.value:
            return RecordKind.WRITE_REFUSED.value
        return _NO_RECORD if is_late else RecordKind.WRITE_UNKNOWN.value
    if is_late:
        return RecordKind.READ_LATE.value if content < 0 else _NO_RECORD
    is_returned = status == BlockStatus.OK.value
    return RecordKind.READ_RESULT.value if is_returned else RecordKind.READ_FAILED.value


@njit(cache=True)
def append_outcomes(
    state: Int64Array,
    records: RecordArray,
    table: Int64Array,
    indexes: Int64Array,
    buffer: ByteArray,
    statuses: ByteArray,
    is_late: bool,
    now_microseconds: int,
    follow_ups: Int64Array,
    follow_up_count: int,
) -> tuple[int, int, int, int]:
    """Verify and record the requests at `indexes`, and queue the writes that waited for them.

    Return the counts of records, follow-ups, invalid blocks and unknown blocks.
    """
    words = buffer.view(np.uint64)
    block_words = state[_BLOCK_WORDS]
    record_count = invalid_count = unknown_count = 0
    for index in indexes:
        if not 0 <= index < table.shape[1] - 1 or table[IS_COMPLETE, index]:
            raise ValueError("the session reported a request that is not outstanding")
        table[IS_COMPLETE, index] = 1
        is_write = table[KIND, index] == WRITE
        start, end = table[OFFSET, index], table[OFFSET, index + 1]
        base_address = table[ADDRESS, index] - start
        run_start, run_kind, run_content = start, _NO_RECORD, 0
        is_verified, first_record = True, record_count
        for offset in range(start, end + 1):  # the last iteration ends the last run
            kind, content = _NO_RECORD, 0
            if offset < end:
                status = statuses[offset]
                if status != BlockStatus.OK.value:
                    is_verified = False
                elif is_write:
                    content = max(now_microseconds - table[SCHEDULED_MICROSECONDS, index], 0)
                else:
                    block = words[offset * block_words : (offset + 1) * block_words]
                    content = identify_block(block, state[_RUN_ID], base_address + offset)
                kind = _classify_block(is_write, status, content, is_late)
                unknown_count += kind == RecordKind.WRITE_UNKNOWN.value
                if content < 0:
                    invalid_count += 1
                    is_verified = False
            if kind != run_kind or content != run_content or content < 0:
                if run_kind != _NO_RECORD:
                    record_count = append_range(
                        state,
                        records,
                        record_count,
                        run_kind,
                        base_address + run_start,
                        offset - run_start,
                        table[SEQUENCE, index],
                        run_content,
                    )
                run_start, run_kind, run_content = offset, kind, content
        for record_index in range(first_record, record_count):
            record = records[record_index]
            if not is_write:
                record["flags"] = _encode_server(table[SERVED_BY, index])
            elif record["kind"] == RecordKind.WRITE_ACKNOWLEDGED.value:
                record["flags"] = table[IS_RARE, index]
        if table[KIND, index] == READ_BEFORE_WRITE and not is_late:
            # A range that could not be verified is evidence, so the write goes elsewhere.
            follow_ups[follow_up_count, 0] = WRITE
            follow_ups[follow_up_count, 1] = table[ADDRESS, index] if is_verified else ANY_ADDRESS
            follow_ups[follow_up_count, 2] = end - start
            follow_ups[follow_up_count, 3] = table[SCHEDULED_MICROSECONDS, index]
            follow_ups[follow_up_count, 4] = table[IS_RARE, index]
            follow_up_count += 1
    return record_count, follow_up_count, invalid_count, unknown_count
