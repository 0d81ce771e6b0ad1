"""Name and describe wrong content, without I/O."""

from collections.abc import Sequence
from typing import Literal

from stamphunt.findings.violations import describe_stamp
from stamphunt.model.content import (
    MISSING,
    UNREADABLE,
    make_stamp,
    split_stamp,
)
from stamphunt.model.findings import (
    STALE_KINDS,
    WRONG_REPLICA_STATES,
    Finding,
    FindingKind,
    Operation,
    ReplicaEvidence,
    Stamp,
)
from stamphunt.model.layout import Layout
from stamphunt.model.timeline import FaultEvent
from stamphunt.stamp.blocks import describe_sectors, generate_block

ReplicaState = Literal["correct", "wrong", "overwritten", "unreachable"]

MAX_FAULTS = 8

_MAX_NAMED_STAMPS = 3


def get_block_bytes(layout: Layout, address: int, content: int, kept: dict[int, bytes]) -> bytes:
    """Return the bytes of `content`. They are empty if they could not be read or were not kept."""
    return generate_block(layout, address, content) if content >= 0 else kept.get(address, b"")


def describe_replica(
    layout: Layout, finding: Finding, server: str, state: ReplicaState, content: int, data: bytes
) -> ReplicaEvidence:
    if state == "unreachable":
        return ReplicaEvidence(server=server, state=state, error="the scanner did not answer")
    if content == MISSING:
        error = "the file is absent, or ends before this block"
        return ReplicaEvidence(server=server, state="missing", error=error)
    if content == UNREADABLE:
        error = "the read failed with an I/O error"
        return ReplicaEvidence(server=server, state="unreadable", error=error)
    return ReplicaEvidence(
        server=server,
        state=state,
        found_stamps=describe_sectors(data, layout, finding.address),
        found_bytes=data if data and data != finding.found_bytes else None,
    )


def refine_kind(finding: Finding) -> FindingKind:
    """Return the kind that the write of the found stamp implies, given the finding's evidence."""
    if finding.kind not in STALE_KINDS or Stamp(*split_stamp(finding.content)) in (
        finding.expected_stamps
    ):
        return finding.kind
    write = _find_write(finding.operations, finding.content)
    if write is not None and write.outcome == "refused":
        return FindingKind.REFUSED_WRITE_APPLIED
    if write is None or write.outcome != "unknown" or write.fence is None:
        return finding.kind
    # The write may also have landed in time: on a server that then failed, or before a read.
    wrong = _list_wrong_servers(finding)
    has_stayed = finding.kind != FindingKind.LOST_WRITE and (
        not wrong or any(event.node in wrong for event in finding.faults)
    )
    was_read = any(
        operation.returned == Stamp(write.writer, write.sequence)
        and operation.end is not None
        and operation.end < write.fence
        for operation in finding.operations
    )
    return finding.kind if has_stayed or was_read else FindingKind.LATE_WRITE


def select_faults(events: Sequence[FaultEvent], servers: list[int]) -> list[FaultEvent]:
    return [event for event in events if event.affects_servers(servers)][-MAX_FAULTS:]


def summarize_finding(finding: Finding) -> str:
    """Return one sentence for a finding of the audit."""
    wrong = _list_wrong_servers(finding)
    if finding.source == "read_back":
        subject = "The read-back through the client interface returned"
    else:
        subject = (
            f"After the heal window, {', '.join(wrong)} {'holds' if len(wrong) == 1 else 'hold'}"
        )
    stamps = [make_stamp(stamp.writer, stamp.sequence) for stamp in finding.expected_stamps]
    if finding.content in stamps:
        found = describe_stamp(finding.content)
        return f"{subject} {found}, which the history allows, but the replicas do not agree."
    allowed = " or ".join(map(describe_stamp, stamps[:_MAX_NAMED_STAMPS]))
    more = " or another unknown write" if len(stamps) > _MAX_NAMED_STAMPS else ""
    return f"{subject} {_name_content(finding)}, but the history requires {allowed}{more}."


def _name_content(finding: Finding) -> str:
    origins = {run.state: run for run in reversed(finding.found_stamps)}
    match finding.kind:
        case FindingKind.MISSING_REPLICA:
            return f"no data for this block, because {finding.file} is absent or truncated"
        case FindingKind.UNREADABLE_BLOCK:
            return "a block whose read fails with an I/O error"
        case FindingKind.TORN_BLOCK:
            return "sectors of different writes"
        case FindingKind.CORRUPT_BLOCK:
            return f"bytes that match no stamp, from byte {finding.first_wrong_byte}"
        case FindingKind.MISDIRECTED_BLOCK:
            run = origins["misdirected"]
            return f"data of {run.file} at offset {run.offset} in {finding.file}"
        case FindingKind.FOREIGN_BLOCK:
            return f"data of another run ({origins['foreign'].run_id})"
        case FindingKind.REFUSED_WRITE_APPLIED:
            return f"{describe_stamp(finding.content)}, which was refused for a full disk"
        case FindingKind.LATE_WRITE:
            return f"{describe_stamp(finding.content)}, which landed after its write fence"
    return describe_stamp(finding.content)


def _find_write(operations: list[Operation], stamp: int) -> Operation | None:
    writes = (operation for operation in operations if operation.type == "write")
    return next((item for item in writes if make_stamp(item.writer, item.sequence) == stamp), None)


def _list_wrong_servers(finding: Finding) -> list[str]:
    return [item.server for item in finding.replicas if item.state in WRONG_REPLICA_STATES]
