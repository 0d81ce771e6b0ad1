"""Derives a finding's signature, and the fault sequence that it counts for."""

import math

from stamphunt.findings.attribution import began_after_reply, list_possible_causes
from stamphunt.model.fault_event import STALL_ACTION, FaultEvent
from stamphunt.model.fault_settings import DESTRUCTIVE_ACTIONS
from stamphunt.model.findings import FILE_KINDS, Finding, Stamp
from stamphunt.model.signature import Signature

_MIN_STALENESS_SECONDS = 0.01  # below it, the staleness depends mostly on the machines' speed
# A read of data that was written later than this after a fault does not count for that fault. A
# heal window can be minutes long, and would blame every race between clients on some fault.
_READ_AFTERMATH_SECONDS = 5.0


def compute_signature(finding: Finding, events: list[FaultEvent] | None = None) -> Signature:
    """`events` is the result of `list_last_sequence`, if the caller has it."""
    events = list_last_sequence(finding) if events is None else events
    causes = [event for event in list_possible_causes(finding) if event in events]
    exponent = None
    if finding.staleness_seconds is not None:
        exponent = math.ceil(math.log10(max(finding.staleness_seconds, _MIN_STALENESS_SECONDS)))
    return Signature(
        kind=finding.kind,
        source=finding.source,
        is_scripted=finding.script is not None,
        fault_location=finding.fault_location,
        wrong_replica_count=len(finding.list_wrong_servers()),
        staleness_exponent=exponent,
        fault_actions=tuple(sorted({event.action for event in causes or events})),
    )


def list_last_sequence(finding: Finding) -> list[FaultEvent]:
    """Return the faults of the sequence that the finding counts for, the oldest first.

    That is the last one that hit its wrong replicas before the damage was seen. For older content,
    a fault during the write comes first, and then one that can destroy data. The list is empty if
    all faults were over before the data was written. A fault outside any sequence forms one with
    the faults that it overlaps.
    """
    events = [
        event
        for event in finding.faults
        if event.action != STALL_ACTION and not event.skipped
        if event.begin_seconds <= finding.seconds and not began_after_reply(event, finding)
    ]
    written_seconds = _estimate_write_time(finding)
    aftermath_seconds = _READ_AFTERMATH_SECONDS if finding.source == "read" else math.inf
    effective = [
        event
        for event in events
        if _get_end(event) + min(event.heal_window_seconds, aftermath_seconds) >= written_seconds
    ]
    if not effective:
        return []
    causes = list_possible_causes(finding)
    if finding.list_wrong_servers():  # every replica set lists the faults of the metadata service
        causes = [event for event in causes if event.role == "server"]
    is_stored = bool(finding.list_wrong_servers())
    has_missed_write = is_stored and finding.content >= 0

    def rank_event(event: FaultEvent) -> tuple[bool, bool, bool, bool, float]:
        was_open = has_missed_write and event.begin_seconds <= written_seconds <= _get_end(event)
        is_destructive = is_stored and event.action in (*DESTRUCTIVE_ACTIONS, "power_loss")
        return event.planned, event in causes, was_open, is_destructive, event.begin_seconds

    last = max(effective, key=rank_event)
    return [
        event
        for event in events
        if (event.sequence_id and event.sequence_id == last.sequence_id)
        or (
            not event.sequence_id
            and _get_end(event) >= last.begin_seconds
            and event.begin_seconds <= _get_end(last)
        )
    ]


def _get_end(event: FaultEvent) -> float:
    return math.inf if event.end_seconds is None else event.end_seconds


def _estimate_write_time(finding: Finding) -> float:
    """Return run seconds, or -infinity if the data is from the prefill or its write is unknown."""
    if finding.script is not None:
        return -math.inf if finding.script_begin_seconds is None else finding.script_begin_seconds
    if finding.kind in FILE_KINDS and finding.source == "read":
        return finding.seconds
    if finding.write_seconds is not None:
        return finding.write_seconds
    position = get_write_position(finding)
    if position is None:
        return -math.inf
    return finding.seconds - max(finding.position - position, 0) / 1e9


def get_write_position(finding: Finding) -> int | None:
    """Return the first measured begin of a write whose content `finding` expected."""
    begins = (
        item.begin
        for item in finding.operations
        if item.type == "write" and item.timing
        if Stamp(item.writer, item.sequence) in finding.expected_stamps
    )
    return min(begins, default=None)
