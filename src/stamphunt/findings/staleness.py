"""How stale a read was, or must have been to explain a finding. No I/O."""

import math
from collections.abc import Collection, Sequence

from stamphunt.model.content import make_stamp
from stamphunt.model.findings import Finding, Operation, Stamp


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
    if read and read.timing and first.timing and read.timing.begin_epoch != first.timing.end_epoch:
        # A new epoch of the reference clock skips positions, so they give no duration.
        completed_at = first.timing.completed_at
        if read.timing.clock_id != first.timing.clock_id or completed_at is None:
            return None
        return _get_seconds_between(completed_at, read.timing.issued_at)
    return _get_seconds_between(first.end or 0, read_begin)


def compute_ordering_staleness(finding: Finding) -> float | None:
    """Return how stale the reads of the expected contents were, if the found content is right."""
    write = _index_writes(finding.operations).get(finding.content)
    begins = [item.begin for item in finding.operations if item.returned in finding.expected_stamps]
    if write is None or not begins:
        return None
    applied = _find_applied_position(finding.operations, write)
    return None if applied is None else _get_seconds_between(applied, max(begins))


def compute_own_staleness(finding: Finding) -> float | None:
    """Return how stale the finding's read was, if an expected write had replaced its content."""
    positions = (
        _find_applied_position(finding.operations, item)
        for item in _index_writes(finding.operations).values()
        if Stamp(item.writer, item.sequence) in finding.expected_stamps
    )
    if (applied := min(filter(None, positions), default=None)) is None:
        return None
    read = next(filter(finding.is_violating_read, finding.operations), None)
    return _get_seconds_between(applied, read.begin if read else finding.position)


def _find_applied_position(operations: Sequence[Operation], write: Operation) -> int | None:
    """Return the first position by which `write` had taken effect, if it ever did so legally."""
    stamp = Stamp(write.writer, write.sequence)
    positions = [write.fence, write.end if write.outcome == "acknowledged" else None]
    positions += [item.end for item in operations if item.returned == stamp]
    return min((item for item in positions if item is not None), default=None)


def _index_writes(operations: Sequence[Operation]) -> dict[int, Operation]:
    return {make_stamp(i.writer, i.sequence): i for i in operations if i.type == "write"}


def _get_seconds_between(first: int, second: int) -> float:
    return max(second - first, 0) / 1e9
