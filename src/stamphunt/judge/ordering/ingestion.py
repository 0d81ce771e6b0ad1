"""Read the log into the stage's state: batches, watermarks, and records without times.

The watermark moves record by record, so the events do not depend on how the log is divided.
"""

import numpy as np

from stamphunt.judge.ordering import (
    batch_format,
    encoder_kernels,
    entries,
    hash_table,
    operations,
    stage_state,
)
from stamphunt.judge.ordering.batch_format import LogView
from stamphunt.judge.ordering.stage_state import NEVER, StageArrays
from stamphunt.model import histogram
from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.content import SEQUENCE_BITS
from stamphunt.model.records import (
    FLAG_HAS_PAYLOAD,
    PAYLOAD_BYTES_PER_RECORD,
    REFERENCE_TIME_KINDS,
    RecordKind,
)
from stamphunt.runtime.jit import concurrent_kernel, subroutine

MAX_NARROW_NANOSECONDS = 100_000_000
_READ_RETENTION_NANOSECONDS = 1800 * 10**9  # of the rows of abandoned reads, at least
_NUMBER_MASK = (1 << 32) - 1
_UNTIMED_KEY_OFFSET = 1 << 32

_get_bucket = subroutine(histogram.get_bucket)


@subroutine
def _copy_event(state: StageArrays, record: np.void, sort_key: int, log_position: int) -> None:
    event = stage_state.add_event(state, record["kind"], record["operation"], record, sort_key)
    encoder_kernels.copy_record(record, event)
    event["log_position"] = log_position


@subroutine
def _get_writer(state: StageArrays, key: int) -> np.void:
    writer: np.void = state.writers[hash_table.find_row(state.writers, key)]
    state.totals[0]["writer_count"] += writer["key"] == 0
    writer["key"] = key
    return writer


@subroutine
def _advance_number(writer: np.void, number: int) -> int:
    """Return by how much `number` exceeds the writer's last one, or 0 for a resent record."""
    distance = (number - writer["log_number"]) & _NUMBER_MASK
    if distance > _NUMBER_MASK >> 1:
        return 0
    writer["log_number"] = number
    return int(distance)


@subroutine
def _admit_entry(state: StageArrays, entry: np.void) -> bool:
    """Return False for a resent outcome. Count a new one, and its bounds."""
    totals, writer = state.totals[0], _get_writer(state, entry["operation"] >> SEQUENCE_BITS)
    if not entry["clock_id"] or encoder_kernels.is_start(entry["kind"]):
        return True
    distance = _advance_number(writer, entry["number"])
    if distance == 0:
        return False
    if distance > 1:
        sort_key = stage_state.make_sort_key(totals["watermark"], False)
        stage_state.add_event(state, RecordKind.NUMBER_GAP.value, 0, entry, sort_key)
    if entry["kind"] == RecordKind.WRITE_ACKNOWLEDGED.value:
        totals["acknowledged_count"] += entry["count"]
    elif entry["kind"] in (RecordKind.READ_RESULT.value, RecordKind.READ_LATE.value):
        totals["returned_count"] += entry["count"]
    if entry["is_estimated"] and entry["end_uncertainty"] <= MAX_NARROW_NANOSECONDS:
        totals["narrow_count"] += entry["count"]
    else:
        totals["wide_count"] += entry["count"]
    bucket = _get_bucket(entry["end_uncertainty"] / 1e9) if entry["end_uncertainty"] else 0
    state.blind_interval_histogram[bucket] += entry["count"]
    return True


@subroutine
def _apply_batch(
    state: StageArrays, log: LogView, start: int, log_position: int, decoded: RecordArray
) -> None:
    header = log.batches[start]
    host = header["host"]
    is_resent = header["encoded_at"] <= state.hosts[host]["encoded_at"]
    has_result, payload_start = False, start + header["length"]
    for record in log.records[start : start + min(header["length"], batch_format.LOOKBACK_RECORDS)]:
        if record["kind"] <= RecordKind.READ_LATE.value:
            hash_table.prefetch_key(state.operations, record["operation"])
    for entry in decoded[: entries.decode_batch(log, start, log_position, decoded)]:
        kind = entry["kind"]
        has_result, payload_start = False, entry["log_position"] - log_position + 1
        if not _admit_entry(state, entry):
            continue
        if not RecordKind.READ_BEGIN.value <= kind <= RecordKind.READ_LATE.value:
            operations.apply_write(state, entry, host)
        elif kind != RecordKind.READ_BEGIN.value or not is_resent:  # the read may have ended since
            has_result = operations.apply_read(state, entry, host)
    if has_result:
        sort_key = state.events[state.totals[0]["event_count"] - 1]["sort_key"]
        for index in range(payload_start, start + header["length"]):
            _copy_event(state, log.records[index], sort_key, log_position + index)


@subroutine
def _join_host(state: StageArrays, header: np.void) -> None:
    """`header` is a BATCH or a WATERMARK."""
    host, totals = state.hosts[header["host"]], state.totals[0]
    totals["max_time"] = max(totals["max_time"], header["encoded_at"])
    host["is_active"], host["spool_id"] = True, header["spool_id"]


@subroutine
def _apply_watermark(state: StageArrays, record: np.void) -> None:
    host = state.hosts[record["host"]]
    host["watermark"] = max(host["watermark"], record["watermark"])
    host["encoded_at"] = max(host["encoded_at"], record["encoded_at"])


@subroutine
def _advance_watermark(state: StageArrays, record_count: int) -> None:
    """Without an active host, every record takes one position, as in a log of format 1."""
    watermark = NEVER
    for host in state.hosts:
        if host["is_active"]:
            watermark = min(watermark, host["watermark"])
    if watermark == NEVER:
        watermark = stage_state.get_present_time(state) + record_count
    previous = state.totals[0]["watermark"]
    state.totals[0]["watermark"] = max(previous, watermark)
    if watermark // _READ_RETENTION_NANOSECONDS > previous // _READ_RETENTION_NANOSECONDS:
        operations.remove_abandoned_reads(state, watermark - _READ_RETENTION_NANOSECONDS)


@subroutine
def _count_untimed(state: StageArrays, record: np.void) -> None:
    """The judge drops resent records itself, and their writers must have no row under their IDs."""
    key = _UNTIMED_KEY_OFFSET + (record["operation"] >> SEQUENCE_BITS)
    if _advance_number(_get_writer(state, key), record["number"]):
        if record["kind"] == RecordKind.WRITE_ACKNOWLEDGED.value:
            state.totals[0]["untimed_acknowledged_count"] += record["count"]
        else:
            state.totals[0]["untimed_returned_count"] += record["count"]


@subroutine
def _apply_untimed(state: StageArrays, records: RecordArray, log_position: int) -> None:
    """Order a record and its payload after everything that precedes it in the log."""
    owner, totals = records[0], state.totals[0]
    if owner["kind"] in REFERENCE_TIME_KINDS:
        totals["max_time"] = max(totals["max_time"], owner["address"])
    elif owner["kind"] in (RecordKind.WRITE_ACKNOWLEDGED.value, RecordKind.READ_RESULT.value):
        _count_untimed(state, owner)
    sort_key = stage_state.make_sort_key(stage_state.get_present_time(state), True)
    for index in range(len(records)):
        _copy_event(state, records[index], sort_key, log_position + index)
    if owner["kind"] == RecordKind.GENERATION.value:  # a replay is not deferred after the load
        state.events[totals["event_count"] - 1]["content"] = state.hosts["is_active"].sum()


@subroutine
def _get_length(log: LogView, index: int) -> int:
    """Return the length of a batch, or of a record with its payload. It may exceed `log`."""
    record = log.records[index]
    if record["kind"] == RecordKind.BATCH.value:
        return int(np.int64(log.batches[index]["length"]))
    if record["kind"] != RecordKind.NOTE.value and not record["flags"] & FLAG_HAS_PAYLOAD:
        return 1
    if index + 1 == len(log.records):
        return 2
    if log.records[index + 1]["kind"] != RecordKind.PAYLOAD.value:
        return 1
    return int(2 - (-log.records[index + 1]["address"] // PAYLOAD_BYTES_PER_RECORD))


@subroutine
def _get_host(log: LogView, index: int) -> int:
    """Return the host that a record concerns, or -1."""
    kind = log.records[index]["kind"]
    if kind in (RecordKind.BATCH.value, RecordKind.WATERMARK.value):
        return int(np.int64(log.batches[index]["host"]))
    return int(log.records[index]["content"]) if kind == RecordKind.HOST_DROPPED.value else -1


@subroutine
def _ends_operations(state: StageArrays, log: LogView, index: int) -> bool:
    kind = log.records[index]["kind"]
    if kind in (RecordKind.BATCH.value, RecordKind.WATERMARK.value):
        header = log.watermarks[index]
        is_last = kind == RecordKind.WATERMARK.value and header["is_last"] != 0
        return bool(is_last or header["spool_id"] != state.hosts[header["host"]]["spool_id"])
    return kind in (
        RecordKind.WRITER_CLOSED.value,
        RecordKind.WRITER_FENCED.value,
        RecordKind.HOST_DROPPED.value,
    )


@subroutine
def _end_host_operations(state: StageArrays, host: int, is_dropped: bool) -> None:
    read_delay = operations.ABANDONED_READ_NANOSECONDS
    for operation in state.operations:
        if operation["key"] and operation["host"] == host:
            operations.end_unreported(state, operation, read_delay, is_dropped)


@concurrent_kernel
def _index_by_writer(table: RecordArray) -> tuple[Int64Array, Int64Array]:
    """Return the writers of the open operations, ascending, and each one's row in `table`."""
    rows = np.nonzero(table["key"])[0]
    writers = table["key"][rows] >> SEQUENCE_BITS
    order = np.argsort(writers, kind="mergesort")
    return writers[order], rows[order]


@subroutine
def _has_capacity(state: StageArrays, log: LogView, index: int, length: int) -> bool:
    totals, entry_count = state.totals[0], batch_format.MAX_BATCH_ENTRIES
    required_count = totals["event_count"] + 2 * length
    has_host = _get_host(log, index) < len(state.hosts)
    if has_host and _ends_operations(state, log, index):
        required_count += 2 * totals["operation_count"]
    if (
        has_host
        and required_count <= len(state.events)
        and totals["late_count"] + 2 * entry_count <= len(state.late)
        and hash_table.has_capacity(state.operations, totals["operation_count"] + entry_count)
        and hash_table.has_capacity(state.writers, totals["writer_count"] + entry_count)
    ):
        return True
    totals["required_event_count"] = required_count
    totals["required_host_count"] = _get_host(log, index) + 1
    return False


@concurrent_kernel
def ingest_records(
    state: StageArrays, log: LogView, log_position: int, decoded: RecordArray
) -> int:
    """Apply a prefix of `log`, and return its length. `decoded` has space for a batch's entries.

    The prefix ends before an incomplete batch or payload, or where the arrays must grow. Only in
    the second case is `required_event_count` positive.
    """
    state.totals[0]["required_event_count"] = 0
    index = 0
    # Thousands of writers are closed together after the load, so they share one index.
    writers, rows, is_indexed = np.empty(0, np.int64), np.empty(0, np.int64), False
    while index < len(log.records):
        kind, length = log.records[index]["kind"], _get_length(log, index)
        if index + length > len(log.records) or not _has_capacity(state, log, index, length):
            break
        is_dropped = kind == RecordKind.HOST_DROPPED.value
        if _ends_operations(state, log, index):
            first_event = state.totals[0]["event_count"]
            if _get_host(log, index) >= 0:
                _end_host_operations(state, _get_host(log, index), is_dropped)
            else:
                if not is_indexed:
                    writers, rows = _index_by_writer(state.operations)
                writer, is_indexed = log.records[index]["content"], True
                start, end = np.searchsorted(writers, writer), np.searchsorted(writers, writer + 1)
                for row in rows[start:end]:
                    operations.end_unreported(state, state.operations[row], 0, False)
            # The order of a hash table's rows depends on its past sizes.
            events = state.events[first_event : state.totals[0]["event_count"]]
            order = np.argsort(events["address"].copy(), kind="mergesort")
            events[:] = events[order[np.argsort(events["operation"][order], kind="mergesort")]]
        if kind in (RecordKind.BATCH.value, RecordKind.WATERMARK.value):
            _join_host(state, log.batches[index])
        if kind == RecordKind.BATCH.value:
            _apply_batch(state, log, index, log_position, decoded)
            is_indexed = False
        elif kind == RecordKind.WATERMARK.value:
            _apply_watermark(state, log.watermarks[index])
            is_dropped = log.watermarks[index]["is_last"] != 0
        elif kind <= RecordKind.PAYLOAD.value or kind == RecordKind.MESSAGE.value:
            _apply_untimed(state, log.records[index : index + length], log_position + index)
        if is_dropped:
            state.hosts[_get_host(log, index)]["is_active"] = False
        if kind != RecordKind.BATCH.value:
            operation_count = state.totals[0]["operation_count"]
            _advance_watermark(state, length)
            is_indexed &= operation_count == state.totals[0]["operation_count"]
        index += length
    return index
