"""Turn the entries of a host's batch into begin and end events.

A begin event is never later than the call's true begin, and an end event never earlier than its
true end. An end may therefore be delayed to the watermark. So may a write's begin, because the
host's watermark promised that the write had not started.
"""

import numpy as np

from stamphunt.judge.ordering import encoder_kernels, hash_table
from stamphunt.judge.ordering.stage_state import (
    NEVER,
    READING_STATES,
    REPLAY_REQUEST_KIND,
    UNREPORTED_STATES,
    OperationState,
    StageArrays,
    add_event,
    get_present_time,
    make_sort_key,
)
from stamphunt.model.layout import BLOCK_MASK
from stamphunt.model.records import RecordKind
from stamphunt.runtime.jit import subroutine

# An abandoned read stays open in the judge this long, so that most late replies need no replay.
# Meanwhile the judge keeps every version of its blocks.
ABANDONED_READ_NANOSECONDS = 30_000_000_000


@subroutine
def _set_clock(event: np.void, entry: np.void, local_time: int) -> None:
    event["log_position"], event["local_time"] = entry["log_position"], local_time
    event["clock_id"] = entry["clock_id"] if entry["end_uncertainty"] else 0


@subroutine
def _add_begin(state: StageArrays, kind: int, entry: np.void, blocks: np.void) -> int:
    time: int = max(entry["begin"], state.totals[0]["watermark"])
    event = add_event(state, kind, entry["operation"], blocks, make_sort_key(time, False))
    _set_clock(event, entry, entry["issued_at"])
    return time


@subroutine
def _add_end(state: StageArrays, kind: int, entry: np.void, begin: int) -> None:
    time = max(entry["end"], begin, state.totals[0]["watermark"])
    event = add_event(state, kind, entry["operation"], entry, make_sort_key(time, True))
    event["content"], event["flags"] = entry["content"], entry["flags"]
    _set_clock(event, entry, entry["completed_at"])


@subroutine
def _add_late(state: StageArrays, entry: np.void, start_position: int) -> None:
    totals = state.totals[0]
    late = state.late[totals["late_count"]]
    totals["late_count"] += 1
    encoder_kernels.copy_record(entry, late)
    late["end"], late["due_at"] = entry["end"], max(entry["end"], totals["watermark"])
    late["start_position"], late["log_position"] = start_position, entry["log_position"]


@subroutine
def _request_replay(state: StageArrays, result: np.void, start_position: int) -> None:
    """The row has no operation or content, because the judge gets and counts `result` itself."""
    _add_late(state, result, start_position)
    late = state.late[state.totals[0]["late_count"] - 1]
    late["kind"], late["end"] = REPLAY_REQUEST_KIND, result["begin"]
    late["operation"] = late["content"] = late["flags"] = 0


@subroutine
def mark_open_reads(state: StageArrays, first_late_index: int) -> None:
    """Mark the open reads that began after a late call, from `first_late_index` on, of their block.

    The judge opened them without that call's outcome, and its replay may precede their results.
    """
    late_rows = state.late[first_late_index : state.totals[0]["late_count"]]
    if not len(late_rows):
        return
    for read in state.operations:
        if read["key"] and read["state"] == OperationState.READING.value:
            for late in late_rows:
                if (
                    late["kind"] != REPLAY_REQUEST_KIND
                    and late["end"] <= read["begin"]
                    and -np.int64(read["count"]) < read["address"] - late["address"] < late["count"]
                ):
                    read["state"] = OperationState.READING_AFTER_LATE_CALL.value


@subroutine
def _get_region_start(state: StageArrays, address: int) -> int:
    return int(address - (address & BLOCK_MASK) % state.totals[0]["region_blocks"])


@subroutine
def _find_operation(state: StageArrays, entry: np.void) -> int:
    """A request has records, and a row, for each region that it covers."""
    table, key = state.operations, entry["operation"]
    index = hash_table.find_row(table, key)
    while table[index]["key"] and table[index]["address"] != entry["address"]:
        region_start = _get_region_start(state, entry["address"])
        if _get_region_start(state, table[index]["address"]) == region_start:
            break
        index = hash_table.find_next_row(table, key, index)
    return index


@subroutine
def _open_operation(state: StageArrays, operation: np.void, entry: np.void, host: int) -> None:
    operation["key"], operation["address"] = entry["operation"], entry["address"]
    operation["count"] = operation["remaining_count"] = entry["count"]
    operation["host"], operation["log_position"] = host, entry["log_position"]
    operation["begin"], operation["abandoned_at"] = 0, NEVER
    operation["state"] = OperationState.PLANNED.value
    state.totals[0]["operation_count"] += 1


@subroutine
def _close_operation(state: StageArrays, index: int) -> None:
    hash_table.delete_row(state.operations, index)
    state.totals[0]["operation_count"] -= 1


@subroutine
def apply_write(state: StageArrays, entry: np.void, host: int) -> None:
    kind, stamp = entry["kind"], entry["operation"]
    index = _find_operation(state, entry)
    write = state.operations[index]
    is_open = write["key"] != 0
    is_unreported = is_open and write["state"] in UNREPORTED_STATES
    if kind == RecordKind.WRITE_INTENT.value:
        if not is_open:
            _open_operation(state, write, entry, host)
        return
    is_planned = is_open and write["state"] == OperationState.PLANNED.value
    if kind == RecordKind.WRITE_NOT_ISSUED.value:
        if is_unreported:
            add_event(state, kind, stamp, write, make_sort_key(get_present_time(state), True))
        if is_unreported or is_planned:
            _close_operation(state, index)
        return
    if is_planned:
        write["begin"] = _add_begin(state, RecordKind.WRITE_INTENT.value, entry, write)
        write["state"] = OperationState.WRITING.value
    if kind == RecordKind.WRITE_STARTED.value and not is_planned:
        return
    _add_end(state, kind, entry, write["begin"] if is_open else 0)
    if kind == RecordKind.WRITE_STARTED.value:
        return
    if is_unreported:
        _add_late(state, entry, write["log_position"])
    elif entry["end"] < state.totals[0]["watermark"]:
        _add_late(state, entry, state.hosts[host]["synchronized_position"])
    if is_open:
        _close_operation(state, index)


@subroutine
def _abandon_read(state: StageArrays, read: np.void, time: int) -> None:
    if time < read["abandoned_at"]:
        read["abandoned_at"] = time
        kind = RecordKind.READ_ABANDONED.value
        add_event(state, kind, read["key"], read, make_sort_key(time, True))


@subroutine
def _start_read(state: StageArrays, read: np.void, entry: np.void, host: int) -> None:
    _open_operation(state, read, entry, host)
    read["state"] = OperationState.READING.value
    read["log_position"] = state.hosts[host]["synchronized_position"]
    if entry["begin"] < state.totals[0]["watermark"]:
        read["begin"], read["abandoned_at"] = entry["begin"], 0  # the judge never opens it
    else:
        read["begin"] = _add_begin(state, RecordKind.READ_BEGIN.value, entry, entry)
        _add_end(state, RecordKind.WRITE_STARTED.value, entry, read["begin"])


@subroutine
def apply_read(state: StageArrays, entry: np.void, host: int) -> bool:
    """Return whether the last event is the entry's result, which its payload must follow."""
    kind, totals = entry["kind"], state.totals[0]
    index = _find_operation(state, entry)
    read = state.operations[index]
    end = max(entry["end"], totals["watermark"])
    if kind in (RecordKind.READ_BEGIN.value, RecordKind.READ_ABANDONED.value):
        if not read["key"]:
            _start_read(state, read, entry, host)
        if kind == RecordKind.READ_ABANDONED.value:
            _abandon_read(state, read, end + ABANDONED_READ_NANOSECONDS)
        return False

    needs_replay = False
    if read["key"]:
        needs_replay = read["state"] == OperationState.READING_AFTER_LATE_CALL.value
        is_late, begin = end >= read["abandoned_at"], read["begin"]
        start_position = read["log_position"]
        read["remaining_count"] -= min(entry["count"], read["remaining_count"])
        if not read["remaining_count"]:
            _close_operation(state, index)
    else:
        is_late = entry["begin"] < totals["watermark"]
        begin = 0 if is_late else _add_begin(state, RecordKind.READ_BEGIN.value, entry, entry)
        start_position = state.hosts[host]["synchronized_position"]
    has_failed = kind == RecordKind.READ_FAILED.value
    if not is_late:
        _add_end(state, kind if has_failed else RecordKind.READ_RESULT.value, entry, begin)
        if needs_replay and not has_failed:
            _request_replay(state, entry, start_position)
    elif not has_failed:
        _add_late(state, entry, start_position)
        totals["late_read_count"] += entry["count"]
    return not is_late


@subroutine
def end_unreported(
    state: StageArrays, operation: np.void, read_delay: int, is_dropped: bool
) -> None:
    """End an operation whose outcome may never be journaled. This adds at most two events.

    A planned write may have started at any time since the watermark, and may start at any time.
    With `is_dropped`, its client may only be paused, so the write stays open in the judge.
    """
    key, now = operation["key"], max(get_present_time(state), operation["begin"])
    if operation["state"] in READING_STATES:
        _abandon_read(state, operation, now + read_delay)
    elif operation["state"] != OperationState.UNREPORTED.value:
        if operation["state"] == OperationState.PLANNED.value:
            operation["begin"] = state.totals[0]["watermark"]
            sort_key = make_sort_key(operation["begin"], False)
            add_event(state, RecordKind.WRITE_INTENT.value, key, operation, sort_key)
        if is_dropped:
            operation["state"] = OperationState.DROPPED.value
            return
        add_event(state, RecordKind.WRITE_UNKNOWN.value, key, operation, make_sort_key(now, True))
        operation["state"] = OperationState.UNREPORTED.value


@subroutine
def remove_abandoned_reads(state: StageArrays, abandoned_before: int) -> None:
    """A later result is still judged, but its replay may start after the read began."""
    for index in range(len(state.operations)):
        read = state.operations[index]
        while (  # a deletion moves another row here
            read["key"]
            and read["state"] in READING_STATES
            and max(read["begin"], read["abandoned_at"]) < abandoned_before
        ):
            _close_operation(state, index)
