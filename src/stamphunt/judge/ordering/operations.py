"""Turn the entries of a host's batch into begin and end events.

A begin event is never later than the call's true begin, and an end event never earlier than its
true end. An end may therefore be delayed to the watermark. So may a write's begin, because the
host's watermark promised that the write had not started.
"""

import numpy as np

from stamphunt.judge.ordering import encoder_kernels, hash_table
from stamphunt.judge.ordering.stage_state import (
    NEVER,
    UNREPORTED_STATES,
    OperationState,
    StageArrays,
    add_event,
    get_present_time,
    make_sort_key,
)
from stamphunt.model.arrays import BoolArray, Int64Array, RecordArray
from stamphunt.model.content import SEQUENCE_BITS
from stamphunt.model.layout import BLOCK_MASK
from stamphunt.model.records import RecordKind
from stamphunt.runtime.jit import kernel, subroutine

# An abandoned read stays open in the judge this long, so that most late replies need no replay.
# Meanwhile the judge keeps every version of its blocks.
ABANDONED_READ_NANOSECONDS = 90_000_000_000
# A client that is descheduled after reading its clock appends behind its own host's watermark.
# By up to this long, its write ends at the watermark, as if the client had read its clock then.
_MAX_UNCORRECTED_NANOSECONDS = 1_000_000_000
_RUNNING_STATES = (
    OperationState.PLANNED.value,
    OperationState.WRITING.value,
    OperationState.DROPPED.value,
)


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
def _add_correction(
    state: StageArrays, kind: int, entry: np.void, sort_key: int, start_time: int, due_at: int
) -> np.void:
    row: np.void = state.late[state.totals[0]["late_count"]]
    state.totals[0]["late_count"] += 1
    encoder_kernels.copy_record(entry, row)
    row["kind"], row["sort_key"] = kind, sort_key
    row["start_time"], row["due_at"] = start_time, due_at
    _set_clock(row, entry, entry["completed_at"] if sort_key & 1 else entry["issued_at"])
    if not sort_key & 1:
        row["content"] = row["flags"] = 0
    return row


@subroutine
def _correct_write(state: StageArrays, entry: np.void, write: np.void, is_unreported: bool) -> None:
    """The judge has an unreported write from the time at which its host stopped reporting."""
    watermark, kind = state.totals[0]["watermark"], RecordKind.WRITE_INTENT.value
    start_time = end = max(entry["end"], write["begin"] if write["key"] else 0)
    due_at = max(end, watermark)
    if is_unreported and entry["begin"] > write["begin"]:
        start_time, sort_key = write["begin"], make_sort_key(entry["begin"], False)
        row = _add_correction(state, kind, entry, sort_key, start_time, due_at)
        row["address"], row["count"] = write["address"], write["count"]
    if end < watermark:
        _add_correction(state, entry["kind"], entry, make_sort_key(end, True), start_time, due_at)


@subroutine
def _correct_read(state: StageArrays, entry: np.void, begin: int, abandoned_at: int) -> None:
    """`abandoned_at` is 0 if the judge has never opened the read."""
    end = max(entry["end"], begin)
    start_time = min(abandoned_at, end) if abandoned_at else begin
    due_at = max(end, state.totals[0]["watermark"])
    if not abandoned_at:
        kind = RecordKind.READ_BEGIN.value
        _add_correction(state, kind, entry, make_sort_key(begin, False), start_time, due_at)
    kind = RecordKind.READ_RESULT.value
    _add_correction(state, kind, entry, make_sort_key(end, True), start_time, due_at)
    state.totals[0]["late_read_count"] += entry["count"]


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
def _count_operation(state: StageArrays, operation: np.void, sign: int) -> None:
    """Call it with -1 before `operation` leaves its state, and with 1 after it enters one."""
    if operation["state"] <= OperationState.WRITING.value:
        row = hash_table.find_row(state.writers, operation["key"] >> SEQUENCE_BITS)
        state.open_write_counts[row] += sign
    elif operation["state"] in UNREPORTED_STATES:
        state.unreported_counts[operation["host"]] += sign * np.int64(operation["count"])


@kernel
def count_operations(state: StageArrays) -> None:
    """Fill `open_write_counts` and `unreported_counts`, which are zero."""
    for operation in state.operations:
        if operation["key"]:
            _count_operation(state, operation, 1)


@kernel
def find_unreported_writes(table: RecordArray, is_silent: BoolArray) -> Int64Array:
    """Return the rows of the writes that may still run. `is_silent` selects their hosts."""
    indexes, count = np.empty(len(table), np.int64), 0
    for index, row in enumerate(table):
        if row["key"] and row["state"] in _RUNNING_STATES and is_silent[row["host"]]:
            indexes[count] = index
            count += 1
    return indexes[:count]


@subroutine
def _open_operation(state: StageArrays, operation: np.void, entry: np.void, host: int) -> None:
    operation["key"], operation["address"] = entry["operation"], entry["address"]
    operation["count"] = operation["remaining_count"] = entry["count"]
    operation["host"], operation["log_position"] = host, entry["log_position"]
    operation["begin"], operation["abandoned_at"] = 0, NEVER
    is_write = entry["kind"] == RecordKind.WRITE_INTENT.value
    operation["state"] = OperationState.PLANNED.value if is_write else OperationState.READING.value
    state.totals[0]["operation_count"] += 1
    _count_operation(state, operation, 1)


@subroutine
def _close_operation(state: StageArrays, index: int) -> None:
    _count_operation(state, state.operations[index], -1)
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
            begin, now = write["begin"], max(get_present_time(state), write["begin"])
            add_event(state, kind, stamp, write, make_sort_key(now, True))
            row = _add_correction(state, kind, entry, make_sort_key(begin, True), begin, now)
            row["address"], row["count"] = write["address"], write["count"]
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
    oldest_end = state.totals[0]["watermark"] - _MAX_UNCORRECTED_NANOSECONDS
    if is_unreported or not oldest_end < entry["end"] < state.hosts[host]["watermark"]:
        _correct_write(state, entry, write, is_unreported)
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

    if read["key"]:
        begin, abandoned_at = read["begin"], read["abandoned_at"]
        read["remaining_count"] -= min(entry["count"], read["remaining_count"])
        if not read["remaining_count"]:
            _close_operation(state, index)
    elif entry["begin"] < totals["watermark"]:
        begin, abandoned_at = entry["begin"], 0
    else:
        begin, abandoned_at = _add_begin(state, RecordKind.READ_BEGIN.value, entry, entry), NEVER
    has_failed, is_late = kind == RecordKind.READ_FAILED.value, end >= abandoned_at
    if not is_late:
        _add_end(state, kind if has_failed else RecordKind.READ_RESULT.value, entry, begin)
    elif not has_failed:
        _correct_read(state, entry, begin, abandoned_at)
    return bool(not is_late)


@subroutine
def end_unreported(
    state: StageArrays, operation: np.void, read_delay: int, is_dropped: bool
) -> None:
    """End an operation whose outcome may never be journaled. This adds at most two events.

    A planned write may have started at any time since the watermark, and may start at any time.
    With `is_dropped`, its client may only be paused, so the write stays open in the judge.
    """
    key, now = operation["key"], max(get_present_time(state), operation["begin"])
    if operation["state"] == OperationState.READING.value:
        _abandon_read(state, operation, now + read_delay)
    elif operation["state"] != OperationState.UNREPORTED.value:
        if operation["state"] == OperationState.PLANNED.value:
            operation["begin"] = state.totals[0]["watermark"]
            sort_key = make_sort_key(operation["begin"], False)
            add_event(state, RecordKind.WRITE_INTENT.value, key, operation, sort_key)
        _count_operation(state, operation, -1)
        if is_dropped:
            operation["state"] = OperationState.DROPPED.value
        else:
            sort_key = make_sort_key(now, True)
            add_event(state, RecordKind.WRITE_UNKNOWN.value, key, operation, sort_key)
            operation["state"] = OperationState.UNREPORTED.value
        _count_operation(state, operation, 1)


@subroutine
def remove_abandoned_reads(state: StageArrays, abandoned_before: int) -> None:
    """A later result is still replayed, from the begin in its own record."""
    for index in range(len(state.operations)):
        read = state.operations[index]
        while (  # a deletion moves another row here
            read["key"]
            and read["state"] == OperationState.READING.value
            and max(read["begin"], read["abandoned_at"]) < abandoned_before
        ):
            _close_operation(state, index)
