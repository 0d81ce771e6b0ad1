"""How stale a read was, or must have been to explain a finding. No I/O."""

import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

from stamphunt.model.content import make_stamp
from stamphunt.model.findings import Finding, Operation, Stamp


class _Instant(NamedTuple):
    position: int
    operation: Operation  # whose end or write fence it is


def compute_staleness(
    operations: Sequence[Operation],
    content: int,
    witnesses: Collection[int],
    read_begin: int,
    read: Operation | None = None,
) -> float | None:
    """Count from the first acknowledgement of a write that replaced `content`.

    The writes `witnesses` are known to have replaced it, even if they overlapped its write.
    """
    writes = _index_writes(operations)
    found = writes.get(content)
    replacing = [
        item
        for stamp, item in writes.items()
        if item.outcome == "acknowledged" and item.end is not None
        if stamp in witnesses or found is None or item.begin > (found.end or math.inf)
    ]
    if not replacing:
        return None
    first = min(replacing, key=lambda item: item.end or 0)
    return _measure_delay(_Instant(first.end or 0, first), read_begin, read)


def compute_ordering_staleness(finding: Finding) -> float | None:
    """Return how stale the reads of the expected contents were at least, if the found is right."""
    write = _index_writes(finding.operations).get(finding.content)
    reads = [item for item in finding.operations if item.returned in finding.expected_stamps]
    applied = _list_applied_instants(finding.operations, write) if write else []
    if not (applied and reads):
        return None
    read = max(reads, key=lambda item: item.begin)
    return _measure_delay(min(applied, key=lambda item: item.position), read.begin, read) or 0.0


def compute_own_staleness(finding: Finding) -> float | None:
    """Return how stale the finding's read was at least, if an expected write had been applied."""
    applied = [
        instant
        for item in _index_writes(finding.operations).values()
        if Stamp(item.writer, item.sequence) in finding.expected_stamps
        for instant in _list_applied_instants(finding.operations, item)
    ]
    if not applied:
        return None
    read = next(filter(finding.is_violating_read, finding.operations), None)
    first = min(applied, key=lambda item: item.position)
    return _measure_delay(first, read.begin if read else finding.position, read) or 0.0


def _list_applied_instants(operations: Sequence[Operation], write: Operation) -> list[_Instant]:
    """Return instants by which `write` had taken effect, if it ever did so legally."""
    stamp = Stamp(write.writer, write.sequence)
    pairs = [(write.fence, write), (write.end if write.outcome == "acknowledged" else None, write)]
    pairs += [(item.end, item) for item in operations if item.returned == stamp]
    return [_Instant(position, item) for position, item in pairs if position is not None]


def _measure_delay(start: _Instant, read_begin: int, read: Operation | None) -> float | None:
    """A new epoch of the reference clock skips positions. Then only one host's clock can tell."""
    earlier, later = start.operation.timing, read.timing if read else None
    if not (earlier and later) or earlier.end_epoch in (None, later.begin_epoch):
        return _get_seconds_between(start.position, read_begin)
    is_end = start.position == start.operation.end
    if is_end and earlier.clock_id == later.clock_id and earlier.completed_at is not None:
        return _get_seconds_between(earlier.completed_at, later.issued_at)
    return None


def _index_writes(operations: Sequence[Operation]) -> dict[int, Operation]:
    return {make_stamp(i.writer, i.sequence): i for i in operations if i.type == "write"}


def _get_seconds_between(first: int, second: int) -> float:
    return max(second - first, 0) / 1e9
