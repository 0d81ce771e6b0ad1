"""A relay's side of a spool: add and cancel requests, and collect what must be journaled.

Kernels append to the caller's arrays at a given count, and return the new count.
"""

from typing import NamedTuple

import numpy as np

from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.records import RecordKind
from stamphunt.runtime.atomics import (
    compare_and_swap,
    get_pointer,
    load_word,
    publish_word,
    store_word,
)
from stamphunt.runtime.jit import kernel, subroutine
from stamphunt.workload import requests
from stamphunt.workload.requests import RequestArray
from stamphunt.workload.spool import layout
from stamphunt.workload.spool.layout import CallDetails, EventArray, SpoolArrays, SpoolHandle

DAMAGED = -1

_is_inserted_read = subroutine(requests.select_inserted_reads)


class ScanTimes(NamedTuple):
    scanned_at: int  # read before the scan
    watermark: int  # calls that began before it are reported as running, if they are
    expired_before: int  # requests that were due before it are cancelled; 0 cancels none
    upcoming_before: int
    aimed_before: int  # an aimed read becomes upcoming later, so that its hint is recent


@subroutine
def _append_records(
    spool: SpoolArrays,
    request: np.void,
    step: int,
    kind: int,
    issued_at: int,
    records: RecordArray,
    record_count: int,
) -> int:
    """Append the unnumbered records of one call."""
    address, end = request["address"], request["address"] + request["count"]
    while address < end:
        record, record_end = records[record_count], layout.get_record_end(spool, address, end)
        record["address"], record["count"], record["kind"] = address, record_end - address, kind
        record["operation"] = layout.get_operation(spool, layout.get_sequence(request, step))
        record["content"] = record["number"] = record["flags"] = 0
        record["issued_at"] = record["completed_at"] = issued_at
        address, record_count = record_end, record_count + 1
    return record_count


@subroutine
def _append_write_records(
    spool: SpoolArrays,
    request: np.void,
    first_step: int,
    kind: int,
    records: RecordArray,
    record_count: int,
) -> int:
    for step in range(first_step, requests.STEP_COUNTS[request["pattern"]]):
        if requests.is_write_step(request["pattern"], step):
            record_count = _append_records(spool, request, step, kind, 0, records, record_count)
    return record_count


@subroutine
def _cancel_slot(spool: SpoolArrays, state: int) -> bool:
    pointer = get_pointer(spool.states, layout.get_slot(spool, state >> layout.INDEX_SHIFT))
    return bool(compare_and_swap(pointer, state, layout.replace_status(state, layout.CANCELLED)))


@subroutine
def _is_free(spool: SpoolArrays, slot: int, state: int) -> bool:
    """A cancelled slot is the only record of its cancellation until the journal has one."""
    status = state & layout.STATUS_MASK
    return status == layout.FREE or (
        status >= layout.CANCELLED
        and bool(spool.reported_at[slot] <= spool.header[layout.CONFIRMED_SCAN_AT])
    )


@subroutine
def _allocate_sequences(header: Int64Array, request: np.void, is_ordered: bool) -> int:
    """Return the sequence of the first call, or 0 if the request has no replacement left."""
    if request["replaced_state"]:
        offset = request["sequence"] % requests.SEQUENCE_STRIDE + requests.REPLACEMENT_OFFSET
        is_available = offset < requests.INSERTED_OFFSET
        return int(request["sequence"] + requests.REPLACEMENT_OFFSET) if is_available else 0
    counter, sequence = layout.NEXT_SCHEDULED_SEQUENCE, header[layout.NEXT_SCHEDULED_SEQUENCE]
    if not is_ordered:
        counter = layout.NEXT_INSERTED_SEQUENCE
        current = header[layout.LAST_STARTED_SEQUENCE] + requests.INSERTED_OFFSET
        sequence = max(header[counter], current)
    header[counter] = sequence + requests.STEP_COUNTS[request["pattern"]] * requests.SEQUENCE_STRIDE
    return int(sequence)


@kernel
def add_requests(
    handle: SpoolHandle,
    new_requests: RequestArray,
    is_ordered: bool,
    records: RecordArray,
    record_count: int,
) -> int:
    """Put requests into free slots, and append their intents. Those without a slot are dropped.

    A replacement is added only if its predecessor can still be cancelled.
    """
    spool = layout.view_spool(handle)
    header = spool.header
    for request_index in range(len(new_requests)):
        request, index = new_requests[request_index], header[layout.PLANNED_END]
        slot = layout.get_slot(spool, index)
        while not _is_free(spool, slot, load_word(get_pointer(spool.states, slot))):
            index += 1
            slot = layout.get_slot(spool, index)
            if index == header[layout.PLANNED_END] + len(spool.slots):
                return record_count
        if request["replaced_state"] and not _cancel_slot(spool, request["replaced_state"]):
            continue
        if request["count"] == requests.CANCELLED:
            continue
        sequence = _allocate_sequences(header, request, is_ordered)
        if not sequence:
            continue
        header[layout.PLANNED_END] = index + 1
        spool.slots[slot] = request
        spool.slots[slot]["sequence"] = sequence
        spool.reported_at[slot] = requests.NEVER
        state = index << layout.INDEX_SHIFT | (0 if is_ordered else layout.UNORDERED)
        publish_word(get_pointer(spool.states, slot), state | layout.PLANNED)
        record_count = _append_write_records(
            spool, spool.slots[slot], 0, RecordKind.WRITE_INTENT.value, records, record_count
        )
    return record_count


@kernel
def cancel_requests(handle: SpoolHandle) -> None:
    spool = layout.view_spool(handle)
    for slot in range(len(spool.slots)):
        state = load_word(get_pointer(spool.states, slot))
        if state & layout.STATUS_MASK == layout.PLANNED:
            _cancel_slot(spool, state)


@kernel
def mark_held_writes(
    handle: SpoolHandle, seen_states: Int64Array, held: Int64Array, marks_all: bool
) -> None:
    """Update `is_held` of the requests that are not upcoming yet. `held` ascends."""
    spool = layout.view_spool(handle)
    for slot in range(len(spool.slots)):
        state, request = spool.states[slot], spool.slots[slot]
        if state & layout.STATUS_MASK == layout.PLANNED and state != seen_states[slot]:
            index = np.searchsorted(held, request["address"])
            request["is_held"] = (marks_all and not _is_inserted_read(request)) or (
                requests.WRITE_COUNTS[request["pattern"]] > 0
                and index < len(held)
                and held[index] < request["address"] + request["count"]
            )


@kernel
def scan_slots(
    handle: SpoolHandle,
    seen_states: Int64Array,
    times: ScanTimes,
    previous_watermark: int,
    records: RecordArray,
    record_count: int,
    upcoming: RequestArray,
    upcoming_count: int,
) -> tuple[int, int, int, int, int]:
    """Report each running call, cancelled write and upcoming request once, and cancel expired ones.

    Return the counts of records, of upcoming, planned and running requests, and of aborted writes.
    """
    spool = layout.view_spool(handle)
    planned_count = running_count = aborted_count = 0
    for slot in range(len(spool.slots)):
        state, request = load_word(get_pointer(spool.states, slot)), spool.slots[slot]
        status, is_new = state & layout.STATUS_MASK, state != seen_states[slot]
        if status == layout.PLANNED:
            planned_count += 1
            if request["due_at"] < times.expired_before:
                _cancel_slot(spool, state)
            elif (
                is_new and not layout.get_step(state) and request["due_at"] < times.upcoming_before
            ):
                if (
                    request["pattern"] == requests.AIMED_READ
                    and request["due_at"] >= times.aimed_before
                ):
                    continue
                request["is_held"] = False
                upcoming[upcoming_count] = request
                upcoming[upcoming_count]["replaced_state"] = seen_states[slot] = state
                upcoming_count += 1
            continue
        running_count += status == layout.STARTED
        if not is_new or _is_free(spool, slot, state):
            continue
        step, started_at = layout.get_step(state), spool.started_at[slot]
        # After a change of state the call has its outcome, and `started_at` may be the next one's.
        if status == layout.STARTED and (
            started_at >= times.watermark or load_word(get_pointer(spool.states, slot)) != state
        ):
            continue
        seen_states[slot] = state
        if status == layout.STARTED:
            is_write = requests.is_write_step(request["pattern"], step)
            kind = RecordKind.WRITE_STARTED.value if is_write else RecordKind.READ_BEGIN.value
            # The previous scan did not report the call, so it was issued after that watermark.
            issued_at = max(started_at, previous_watermark)
            record_count = _append_records(
                spool, request, step, kind, issued_at, records, record_count
            )
        else:
            spool.reported_at[slot] = times.scanned_at
            record_count = _append_write_records(
                spool, request, step, RecordKind.WRITE_NOT_ISSUED.value, records, record_count
            )
            is_write = requests.WRITE <= request["pattern"] <= requests.READ_THEN_WRITE
            aborted_count += is_write and status == layout.ABORTED
    return record_count, upcoming_count, planned_count, running_count, aborted_count


@kernel
def collect_upcoming(
    handle: SpoolHandle, seen_states: Int64Array, upcoming: RequestArray, upcoming_count: int
) -> int:
    """Append the requests that `scan_slots` reported as upcoming, and that have not begun."""
    spool = layout.view_spool(handle)
    for slot in range(len(spool.slots)):
        state = seen_states[slot]
        if state & layout.STATUS_MASK == layout.PLANNED and state == spool.states[slot]:
            upcoming[upcoming_count] = spool.slots[slot]
            upcoming[upcoming_count]["replaced_state"] = state
            upcoming_count += 1
    return upcoming_count


@kernel
def collect_events(handle: SpoolHandle, start: int, events: EventArray, event_count: int) -> int:
    """Append the events from index `start`. Return DAMAGED if one is not intact."""
    spool = layout.view_spool(handle)
    end = load_word(get_pointer(spool.header, layout.EVENT_COUNT))
    end = min(end, load_word(get_pointer(spool.header, layout.SHIPPABLE_END)))
    if not 0 <= start <= end <= start + len(spool.events):
        return DAMAGED
    for index in range(start, end):
        event = spool.events[index & len(spool.events) - 1]
        if event["checksum"] != layout.compute_checksum(event, index):
            return DAMAGED
        events[event_count] = event
        event_count += 1
    return event_count


@subroutine
def _end_interrupted_call(spool: SpoolArrays, slot: int, address: int, now: int) -> None:
    state, request, started_at = spool.states[slot], spool.slots[slot], spool.started_at[slot]
    step = layout.get_step(state)
    kind = RecordKind.READ_ABANDONED.value
    if requests.is_write_step(request["pattern"], step):
        kind = RecordKind.WRITE_UNKNOWN.value  # not returned: the store may still be writing
    sequence = layout.get_sequence(request, step)
    call = CallDetails(sequence, started_at, started_at, now, False)
    layout.append_events(spool, call, kind, 0, address, request["address"] + request["count"], 0)
    state = layout.replace_status(state + (1 << layout.STEP_SHIFT), layout.CANCELLED)
    publish_word(get_pointer(spool.states, slot), state)


@kernel
def end_interrupted_calls(handle: SpoolHandle, now: int) -> None:
    """Give the running calls of a dead client their outcomes. It may itself be interrupted."""
    spool = layout.view_spool(handle)
    event_count = spool.header[layout.EVENT_COUNT]
    if event_count:
        last = spool.events[event_count - 1 & len(spool.events) - 1]
        spool.numbers[layout.get_shard(spool, last["address"])] = last["number"]
        for slot in range(len(spool.slots)):
            state = spool.states[slot]
            sequence = layout.get_sequence(spool.slots[slot], layout.get_step(state))
            is_partly_recorded = layout.get_operation(spool, sequence) == last["operation"]
            if is_partly_recorded and state & layout.STATUS_MASK == layout.STARTED:
                _end_interrupted_call(spool, slot, last["address"] + last["count"], now)
    for slot in range(len(spool.slots)):
        if spool.states[slot] & layout.STATUS_MASK == layout.STARTED:
            _end_interrupted_call(spool, slot, spool.slots[slot]["address"], now)


@kernel
def publish_slots(header: Int64Array, published_end: int, permitted_until: int) -> int:
    """Return the time by which the client notices them without a wake-up."""
    store_word(get_pointer(header, layout.PUBLISHED_END), published_end)
    store_word(get_pointer(header, layout.PERMITTED_UNTIL), permitted_until)
    return int(load_word(get_pointer(header, layout.WAKES_AT)))
