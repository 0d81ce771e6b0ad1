"""Puts the operations of one block together from entries of the log."""

from collections.abc import Iterable
from typing import Any, NamedTuple

from stamphunt.model.arrays import RecordArray
from stamphunt.model.content import split_stamp
from stamphunt.model.findings import Operation, Stamp
from stamphunt.model.layout import BLOCK_MASK
from stamphunt.model.records import RecordKind
from stamphunt.model.timing import OperationTiming

_OUTCOMES: dict[int, Any] = {
    RecordKind.WRITE_ACKNOWLEDGED: "acknowledged",
    RecordKind.WRITE_REFUSED: "refused",
    RecordKind.WRITE_UNKNOWN: "unknown",
    RecordKind.WRITE_FENCED: "unknown",
    RecordKind.READ_RESULT: "returned",
    RecordKind.READ_LATE: "returned",
    RecordKind.READ_FAILED: "failed",
    RecordKind.READ_ABANDONED: "abandoned",
}
_LATE_OUTCOMES = {("unknown", "acknowledged"), ("unknown", "refused"), ("abandoned", "returned")}


class LogEntry(NamedTuple):
    """The fields of ENTRY_DTYPE that describe an operation."""

    log_position: int
    kind: int
    operation: int
    address: int
    block_count: int
    content: int
    begin: int
    end: int
    causal_begin: int
    causal_end: int
    begin_epoch: int
    end_epoch: int
    clock_id: int
    issued_at: int
    completed_at: int
    unix_offset: int


def list_entries(entries: RecordArray) -> list[LogEntry]:
    names = ["count" if name == "block_count" else name for name in LogEntry._fields]
    return list(map(LogEntry._make, entries[names].tolist()))


def decode_stamp(stamp: int) -> Stamp:
    return Stamp(*split_stamp(stamp))


def assemble_operations(entries: Iterable[LogEntry], address: int) -> dict[int, Operation]:
    """Return, by ID, the operations on `address` whose begin is in `entries`, in log order.

    A write of which only the intent is known begins at that intent.
    """
    operations: dict[int, Operation] = {}
    extents: dict[int, tuple[int, int]] = {}
    for entry in entries:
        if not entry.operation:
            for item in operations.values():
                if item.writer == entry.content:
                    _close_operation(item, entry.end, entry.kind == RecordKind.WRITER_FENCED)
            continue
        start, end = entry.address, entry.address + entry.block_count
        known_start, known_end = extents.get(entry.operation, (start, end))
        extents[entry.operation] = min(start, known_start), max(end, known_end)
        if start <= address < end:
            _apply_entry(operations, entry)
    for operation_id, operation in operations.items():
        start, end = extents[operation_id]
        operation.first_block, operation.block_count = start & BLOCK_MASK, end - start
    return operations


def _apply_entry(operations: dict[int, Operation], entry: LogEntry) -> None:
    operation = operations.get(entry.operation)
    if entry.kind == RecordKind.WRITE_NOT_ISSUED:
        if operation and not operation.timing:
            del operations[entry.operation]
        return
    if operation is None:
        if not (entry.clock_id or entry.kind in (RecordKind.WRITE_INTENT, RecordKind.READ_BEGIN)):
            return
        writer, sequence = split_stamp(entry.operation)
        is_read = RecordKind.READ_BEGIN <= entry.kind <= RecordKind.READ_LATE
        operation = operations[entry.operation] = Operation(
            type="read" if is_read else "write",
            writer=writer,
            sequence=sequence,
            begin=entry.begin,
            outcome="open",
        )
    if entry.clock_id and not operation.timing:
        operation.begin = entry.begin
        operation.timing = OperationTiming(
            clock_id=f"{entry.clock_id:016x}",
            issued_at=entry.issued_at,
            causal_begin=entry.causal_begin,
            begin_epoch=entry.begin_epoch,
            issued_unix_seconds=(entry.issued_at + entry.unix_offset) / 1e9,
        )
    outcome = _OUTCOMES.get(entry.kind)
    if outcome and (operation.outcome == "open" or (operation.outcome, outcome) in _LATE_OUTCOMES):
        operation.outcome, operation.end = outcome, entry.end
        if outcome == "returned" and entry.content >= 0:
            operation.returned = decode_stamp(entry.content)
        if timing := operation.timing:
            timing.completed_at, timing.causal_end = entry.completed_at, entry.causal_end
            timing.end_epoch = entry.end_epoch
            timing.completed_unix_seconds = (entry.completed_at + entry.unix_offset) / 1e9
    if entry.kind == RecordKind.WRITE_FENCED:
        _close_operation(operation, entry.end, is_fenced=True)


def _close_operation(operation: Operation, position: int, is_fenced: bool) -> None:
    if operation.outcome == "open":
        operation.outcome = "unknown" if operation.type == "write" else "abandoned"
        operation.end = position
    if is_fenced and operation.outcome == "unknown" and operation.fence is None:
        operation.fence = position
