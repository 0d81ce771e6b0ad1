"""A client's side of its spool: start the calls that are due, and record their outcomes.

A call table has one row per field and one column per call, so that a row is an array of an IoBatch.
It has one spare column, for the last offset.
"""

import numpy as np

from stamphunt.model.arrays import ByteArray, Int64Array
from stamphunt.model.content import SEQUENCE_BITS
from stamphunt.model.records import FLAG_CALL_RETURNED, RecordKind, encode_server
from stamphunt.runtime.atomics import (
    compare_and_swap,
    get_pointer,
    load_word,
    publish_word,
    store_word,
)
from stamphunt.runtime.jit import kernel, subroutine
from stamphunt.stamp import kernels as stamps
from stamphunt.targets.protocol import BlockStatus
from stamphunt.workload import requests
from stamphunt.workload.spool import layout
from stamphunt.workload.spool.layout import CallDetails, SpoolArrays, SpoolHandle

# Rows of a call table.
ADDRESS, OFFSET, SEQUENCE, SERVED_BY, IS_WRITE, SLOT, ISSUED_AT, COMPLETED_AT = range(8)
IS_COMPLETE = 8
FIELD_COUNT = 9

# Words of a client's cursor. From READY on, it lists the state words of the slots that are not
# taken in index order: unordered requests, and those past their first call.
LISTED_END, NEXT_ORDERED, FENCED_SEQUENCE, READY_COUNT, READY = range(5)

_NO_EVENT = 0
_OK = BlockStatus.OK.value
# After each of PEER_READS, in nanoseconds. The gaps grow, because the write's latency is unknown,
# and a read from another machine is provably later only after the blind interval.
_PEER_READ_GAPS = np.array([0, 0, 250, 500, 1000, 3000, 12_000, 0]) * 1000

_encode_server = subroutine(encode_server)


def create_cursor(spool: SpoolArrays) -> Int64Array:
    """A slot is listed at most twice: once for a cancelled request, and once for its successor."""
    return np.zeros(READY + 2 * len(spool.slots), np.int64)


@subroutine
def _add_ready_slot(cursor: Int64Array, state: int) -> None:
    cursor[READY + cursor[READY_COUNT]] = state
    cursor[READY_COUNT] += 1


@subroutine
def _start_call(
    spool: SpoolArrays, cursor: Int64Array, state: int, now: int, table: Int64Array, column: int
) -> bool:
    """Return False if the request was cancelled or is held, or a write fence has voided it."""
    slot, step = layout.get_slot(spool, state >> layout.INDEX_SHIFT), layout.get_step(state)
    request, pointer = spool.slots[slot], get_pointer(spool.states, slot)
    sequence = layout.get_sequence(request, step)
    if sequence <= cursor[FENCED_SEQUENCE] or (request["is_held"] and not step):
        compare_and_swap(pointer, state, layout.replace_status(state, layout.ABORTED))
        return False
    spool.started_at[slot] = now
    if not compare_and_swap(pointer, state, layout.replace_status(state, layout.STARTED)):
        return False
    if not state & layout.UNORDERED:
        spool.header[layout.LAST_STARTED_SEQUENCE] = sequence
    table[ADDRESS, column] = request["address"]
    table[OFFSET, column + 1] = table[OFFSET, column] + request["count"]
    table[SEQUENCE, column] = sequence
    table[SERVED_BY, column] = -1
    table[IS_WRITE, column] = requests.is_write_step(request["pattern"], step)
    table[SLOT, column] = slot
    return True


@kernel
def start_calls(
    handle: SpoolHandle,
    cursor: Int64Array,
    now: int,
    due_by: int,
    max_calls: int,
    max_blocks: int,
    table: Int64Array,
) -> tuple[int, int, int]:
    """Mark calls that are due by `due_by` as started. Only the last may exceed `max_blocks`.

    Return their count, the time at which a peer of one of them acts or 0, and the next due time.
    """
    spool = layout.view_spool(handle)
    header = spool.header
    # Either this call sees what the relay publishes, or the relay sees that it must send a wake-up.
    store_word(get_pointer(header, layout.WAKES_AT), requests.NEVER)
    if now > load_word(get_pointer(header, layout.PERMITTED_UNTIL)):
        return 0, 0, requests.NEVER
    published_end = load_word(get_pointer(header, layout.PUBLISHED_END))
    for index in range(cursor[LISTED_END], published_end):
        state = index << layout.INDEX_SHIFT | layout.UNORDERED | layout.PLANNED
        if spool.states[layout.get_slot(spool, index)] == state:
            _add_ready_slot(cursor, state)
    cursor[LISTED_END] = published_end

    count, next_due_at = 0, requests.NEVER
    ready_count, cursor[READY_COUNT] = cursor[READY_COUNT], 0
    for index in range(READY, READY + ready_count):
        state = cursor[index]
        slot = layout.get_slot(spool, state >> layout.INDEX_SHIFT)
        if spool.states[slot] != state:
            continue
        due_at = spool.slots[slot]["due_at"]
        if due_at > due_by or count >= max_calls or table[OFFSET, count] >= max_blocks:
            next_due_at = min(next_due_at, due_at)
            _add_ready_slot(cursor, state)
        else:
            count += _start_call(spool, cursor, state, now, table, count)
    while cursor[NEXT_ORDERED] < published_end:
        state = cursor[NEXT_ORDERED] << layout.INDEX_SHIFT | layout.PLANNED
        slot = layout.get_slot(spool, cursor[NEXT_ORDERED])
        if spool.states[slot] == state:
            due_at = spool.slots[slot]["due_at"]
            if due_at > due_by or count >= max_calls or table[OFFSET, count] >= max_blocks:
                next_due_at = min(next_due_at, due_at)
                break
            count += _start_call(spool, cursor, state, now, table, count)
        cursor[NEXT_ORDERED] += 1
    publish_word(get_pointer(header, layout.WAKES_AT), next_due_at)

    peer_due_at = 0
    for column in range(count):
        request = spool.slots[table[SLOT, column]]
        if request["pattern"] > requests.LOCAL_PROBE:
            peer_due_at = max(peer_due_at, request["due_at"])
    return count, peer_due_at, next_due_at


@kernel
def fill_writes(header: Int64Array, table: Int64Array, words: stamps.WordArray) -> None:
    block_words = header[layout.BLOCK_WORDS]
    for column in range(table.shape[1] - 1):
        if table[IS_WRITE, column]:
            stamp = header[layout.WRITER] << SEQUENCE_BITS | table[SEQUENCE, column]
            base_address = table[ADDRESS, column] - table[OFFSET, column]
            for offset in range(table[OFFSET, column], table[OFFSET, column + 1]):
                block = words[offset * block_words : (offset + 1) * block_words]
                stamps.fill_block(block, header[layout.RUN_ID], base_address + offset, stamp)


@kernel
def verify_reads(
    header: Int64Array,
    table: Int64Array,
    columns: Int64Array,
    words: stamps.WordArray,
    statuses: ByteArray,
    contents: Int64Array,
) -> int:
    """Store the content ID of each block that a read returned. Return how many are invalid."""
    block_words, invalid_count = header[layout.BLOCK_WORDS], 0
    for column in columns:
        if not 0 <= column < table.shape[1] - 1 or table[IS_COMPLETE, column]:
            raise ValueError("the session reported a request that is not outstanding")
        table[IS_COMPLETE, column] = 1
        if table[IS_WRITE, column]:
            continue
        base_address = table[ADDRESS, column] - table[OFFSET, column]
        for offset in range(table[OFFSET, column], table[OFFSET, column + 1]):
            if statuses[offset] == _OK:
                block = words[offset * block_words : (offset + 1) * block_words]
                address = base_address + offset
                contents[offset] = stamps.identify_block(block, header[layout.RUN_ID], address)
                invalid_count += contents[offset] < 0
    return invalid_count


@subroutine
def _classify_block(is_write: bool, status: int, is_late: bool) -> int:
    if is_write:
        if status == _OK:
            return RecordKind.WRITE_ACKNOWLEDGED.value
        is_refused = status == BlockStatus.REFUSED.value
        return RecordKind.WRITE_REFUSED.value if is_refused else RecordKind.WRITE_UNKNOWN.value
    if is_late:
        return RecordKind.READ_LATE.value if status == _OK else _NO_EVENT
    return RecordKind.READ_RESULT.value if status == _OK else RecordKind.READ_FAILED.value


@subroutine
def _end_step(
    spool: SpoolArrays, cursor: Int64Array, slot: int, has_succeeded: bool, content: int
) -> None:
    """A range that could not be written or verified is evidence, so its request ends."""
    state, request = spool.states[slot] + (1 << layout.STEP_SHIFT), spool.slots[slot]
    status = layout.PLANNED if has_succeeded else layout.ABORTED
    is_awaited = request["pattern"] == requests.PEER_READS and content == request["awaited_stamp"]
    if is_awaited or layout.get_step(state) == requests.STEP_COUNTS[request["pattern"]]:
        status = layout.FREE
    state = layout.replace_status(state, status)
    if status == layout.PLANNED:
        _add_ready_slot(cursor, state)
    publish_word(get_pointer(spool.states, slot), state)


@kernel
def record_outcomes(
    handle: SpoolHandle,
    cursor: Int64Array,
    table: Int64Array,
    columns: Int64Array,
    statuses: ByteArray,
    contents: Int64Array,
    is_late: bool,
    now: int,
) -> tuple[bool, bool]:
    """Append the events of the calls in `columns`.

    Return whether a write's outcome is unknown, and whether a request has a next call.
    """
    spool = layout.view_spool(handle)
    has_unknown_write, ready_count = False, cursor[READY_COUNT]
    for column in columns:
        is_write, issued_at = table[IS_WRITE, column] != 0, table[ISSUED_AT, column]
        scheduled_at = issued_at
        if not is_late:  # otherwise the slot may have been reused
            request = spool.slots[table[SLOT, column]]
            scheduled_at = min(request["due_at"] or issued_at, issued_at)
            if request["pattern"] == requests.PEER_READS:
                step = layout.get_step(spool.states[table[SLOT, column]])
                request["due_at"] = now + _PEER_READ_GAPS[step]
        completed_at = table[COMPLETED_AT, column] or now
        call = CallDetails(table[SEQUENCE, column], scheduled_at, issued_at, completed_at, is_late)
        start, end = table[OFFSET, column], table[OFFSET, column + 1]
        base_address, has_succeeded = table[ADDRESS, column] - start, True
        while start < end:
            status, content, run_end = statuses[start], contents[start], start + 1
            while (
                run_end < end and statuses[run_end] == status and contents[run_end] == content >= 0
            ):
                run_end += 1
            kind = _classify_block(is_write, status, is_late)
            flags = 0 if is_write else _encode_server(table[SERVED_BY, column])
            if kind == RecordKind.WRITE_UNKNOWN.value:
                flags, has_unknown_write = FLAG_CALL_RETURNED, True
            if kind != _NO_EVENT:
                layout.append_events(
                    spool, call, kind, flags, base_address + start, base_address + run_end, content
                )
            has_succeeded &= status == _OK and content >= 0
            start = run_end
        if not is_late:
            _end_step(spool, cursor, table[SLOT, column], has_succeeded, contents[end - 1])
    return has_unknown_write, cursor[READY_COUNT] > ready_count


@kernel
def record_timeouts(handle: SpoolHandle, cursor: Int64Array, table: Int64Array, now: int) -> None:
    spool = layout.view_spool(handle)
    for column in range(table.shape[1] - 1):
        if not table[IS_COMPLETE, column]:
            is_write, issued_at = table[IS_WRITE, column], table[ISSUED_AT, column]
            kind = RecordKind.WRITE_UNKNOWN.value if is_write else RecordKind.READ_ABANDONED.value
            issued_at = min(issued_at, now)  # a thread may have begun the call just now
            call = CallDetails(table[SEQUENCE, column], issued_at, issued_at, now, False)
            address = table[ADDRESS, column]
            end = address + table[OFFSET, column + 1] - table[OFFSET, column]
            layout.append_events(spool, call, kind, 0, address, end, 0)
            _end_step(spool, cursor, table[SLOT, column], False, 0)


@kernel
def record_event(
    handle: SpoolHandle, call: CallDetails, kind: int, address: int, end: int, content: int
) -> None:
    spool = layout.view_spool(handle)
    layout.append_events(spool, call, kind, 0, address, end, content)
