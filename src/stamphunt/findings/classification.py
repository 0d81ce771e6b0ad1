"""Name and describe wrong content, without I/O."""

import math
from typing import Literal

from stamphunt.findings.staleness import (
    compute_ordering_staleness,
    compute_own_staleness,
    compute_staleness,
)
from stamphunt.findings.violations import DEFECT_DESCRIPTIONS, describe_stamp
from stamphunt.judge.ordering.proof import compute_order_proof
from stamphunt.model.content import (
    MISSING,
    PREFILL_STAMP,
    UNREADABLE,
    make_stamp,
    split_stamp,
)
from stamphunt.model.findings import (
    READ_ORDERED_KINDS,
    STALE_KINDS,
    WRONG_REPLICA_STATES,
    Finding,
    FindingKind,
    Operation,
    ReplicaEvidence,
    Stamp,
)
from stamphunt.model.layout import Layout
from stamphunt.model.timing import OrderProof
from stamphunt.stamp.blocks import describe_sectors, generate_block

ReplicaState = Literal["correct", "wrong", "overwritten", "unreachable"]

MAX_FAULTS = 8

_MAX_NAMED_STAMPS = 3
_OLDER_CONTENT_KINDS = FindingKind.LOST_WRITE, FindingKind.STALE_READ, FindingKind.REPLICA_MISMATCH
_MIX_KINDS = FindingKind.TORN_BLOCK, FindingKind.CORRUPT_BLOCK
_WRITE_DEFECTS = {
    FindingKind.REFUSED_WRITE_APPLIED: "was refused for a full disk",
    FindingKind.LATE_WRITE: "landed after its write fence",
}


def get_block_bytes(
    layout: Layout, address: int, content: int, kept: dict[int, bytes], is_sample: bool = True
) -> bytes:
    """Return the bytes of `content`, or none if they are unknown. Only a sample needs a stamp's."""
    if content < 0:
        return kept.get(address, b"")
    return generate_block(layout, address, content) if is_sample else b""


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
        content=content,
    )


def locate_fault(finding: Finding, is_healing: bool, is_settled: bool) -> None:
    """Set the kind and the location of a client's finding, as far as its replicas prove them.

    `is_healing` means that the replica set has an open fault or heal window, and `is_settled` that
    the block has not been written for a heal window. Otherwise a single replica may lag.
    """
    if finding.found_size is not None:
        return  # one block of a replica says nothing about the size
    is_stored = any(_holds_found_bytes(finding, replica) for replica in finding.replicas)
    is_current = [_was_correct_at_read(finding, replica) for replica in finding.replicas]
    is_intact = any(is_current) and all(is_current)
    finding.fault_location = "unknown"
    if finding.kind not in (FindingKind.LOST_WRITE, FindingKind.STALE_READ):
        if is_stored:
            finding.fault_location = "stored_bytes"
        elif is_intact and not is_healing:  # a heal may have repaired the bytes since the read
            finding.fault_location = "read_path"
    elif any(is_current):
        finding.kind, finding.may_be_lost = FindingKind.STALE_READ, False
        if is_intact or is_healing:
            finding.fault_location = "read_path"
        elif is_stored and is_settled:
            finding.fault_location = "stored_bytes"
    elif is_stored and all(replica.state in ("wrong", "missing") for replica in finding.replicas):
        finding.kind, finding.may_be_lost = FindingKind.LOST_WRITE, False
        finding.fault_location = "stored_bytes"
    else:
        # Without replicas to look at, a write that is not served after the heal window is lost.
        finding.may_be_lost = finding.source == "read"
        finding.kind = FindingKind.STALE_READ if finding.may_be_lost else FindingKind.LOST_WRITE


def mark_newest_minority(finding: Finding, contents: set[int]) -> None:
    """The replicas disagree on the legal `contents`.

    If the minority has the newest write, an unknown one, the others may have missed it.
    """
    writes = filter(None, (_find_write(finding.operations, content) for content in contents))
    newest = max(writes, key=lambda write: write.begin, default=None)
    if newest is None or newest is not _find_write(finding.operations, finding.content):
        return
    if newest.outcome == "unknown" and any(item.state == "correct" for item in finding.replicas):
        for replica in finding.replicas:
            replica.state = "majority" if replica.state == "correct" else "minority"


def refine_finding(finding: Finding) -> None:
    """Correct the kind and the location by the finding's operations, and complete the summary."""
    kind, explanation = _refine_kind(finding), ""
    if kind != finding.kind:
        finding.kind, finding.may_be_lost = kind, False
        if finding.source == "read":
            explanation = f" The write that it returned {_WRITE_DEFECTS[kind]}."
    if kind == FindingKind.REVERTED_WRITE:
        finding.fault_location = "unknown"  # the earlier read may have been the wrong one
    elif proof := _prove_read_before_write(finding):
        finding.order_proof = proof
        finding.summary = (
            f"A read returned {describe_stamp(finding.content)}, "
            "which began only after that read had ended."
        )
    elif kind in _OLDER_CONTENT_KINDS and (explanation := _explain_order_by_reads(finding)):
        finding.fault_location = "unknown"
        if kind == FindingKind.LOST_WRITE or finding.may_be_lost or _has_equal_replicas(finding):
            finding.kind, finding.may_be_lost = FindingKind.STALE_READ, True
        if finding.kind == FindingKind.STALE_READ and finding.may_be_lost:
            finding.ordering_staleness_seconds = compute_ordering_staleness(finding)
    elif finding.may_be_lost:
        explanation = " The replicas do not show whether the newer content was stored."
    elif kind == FindingKind.REFUSED_WRITE_APPLIED:
        explanation += _explain_refused_request(finding)
    if kind in READ_ORDERED_KINDS:
        explanation += _set_alternative_staleness(finding)
    elif finding.source == "read_back" and _has_only_a_stale_reply(finding):
        expected = [make_stamp(item.writer, item.sequence) for item in finding.expected_stamps]
        finding.staleness_seconds = compute_staleness(
            finding.operations, finding.content, expected, finding.position
        )
    explanation += _explain_clock_assumption(finding)
    finding.summary = (finding.summary or _summarize_audit_finding(finding)) + explanation


def _has_only_a_stale_reply(finding: Finding) -> bool:
    """Old content that is stored lasts beyond the read, so no staleness limits it."""
    is_stored = finding.may_be_lost or bool(finding.list_wrong_servers())
    return finding.kind == FindingKind.STALE_READ and not is_stored


def _refine_kind(finding: Finding) -> FindingKind:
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


def _summarize_audit_finding(finding: Finding) -> str:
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
        case _ if finding.content < 0 and not finding.found_bytes:
            return DEFECT_DESCRIPTIONS.get(finding.kind, "no valid data")
        case FindingKind.CORRUPT_BLOCK:
            return f"bytes that match no stamp, from byte {finding.first_wrong_byte}"
        case FindingKind.MISDIRECTED_BLOCK:
            run = origins["misdirected"]
            return f"data of {run.file} at offset {run.offset} in {finding.file}"
        case FindingKind.FOREIGN_BLOCK:
            return f"data of another run ({origins['foreign'].run_id})"
        case FindingKind.REFUSED_WRITE_APPLIED | FindingKind.LATE_WRITE:
            return f"{describe_stamp(finding.content)}, which {_WRITE_DEFECTS[finding.kind]}"
    return describe_stamp(finding.content)


def _holds_found_bytes(finding: Finding, replica: ReplicaEvidence) -> bool:
    """The finding's bytes may be a mix, of which its content is only a part."""
    has_bytes = replica.found_bytes is None and replica.found_stamps == finding.found_stamps
    is_equal = replica.content == finding.content or (has_bytes and bool(finding.found_stamps))
    return replica.state == "wrong" and is_equal


def _was_correct_at_read(finding: Finding, replica: ReplicaEvidence) -> bool:
    """A write that overlaps the read may have replaced wrong bytes before they were looked at."""
    if replica.state != "correct":
        return False
    if finding.source != "read" or len(finding.expected_stamps) == 1:
        return True
    stamp = replica.content or 0
    if stamp <= PREFILL_STAMP:
        return True
    write = _find_write(finding.operations, stamp)
    read = next(filter(finding.is_violating_read, finding.operations), None)
    if read is None or write is None or write.outcome != "acknowledged" or write.end is None:
        return False
    return write.end < read.begin


def _explain_order_by_reads(finding: Finding) -> str:
    """Return a sentence if only an earlier read contradicts the found stamp."""
    stamps = [make_stamp(stamp.writer, stamp.sequence) for stamp in finding.expected_stamps]
    writes = [_find_write(finding.operations, stamp) for stamp in stamps]
    if any(write and write.outcome == "refused" for write in writes):
        return (
            " The store refused the newer write, which is expected only because an earlier read "
            "returned it."
        )
    if _is_ordered_by_reads(finding):
        reads = [item for item in finding.operations if item.returned in finding.expected_stamps]
        reads = [item for item in reads if item.begin < finding.position]
        read = f"read {reads[-1].writer}:{reads[-1].sequence}" if reads else "an earlier read"
        suspect = "this read is"
        if finding.source == "audit":
            suspect = f"the copy on {', '.join(_list_wrong_servers(finding))} is"
        return (
            f" The two writes overlapped, so only {read} shows their order. "
            f"Either that read was stale, or {suspect}."
        )
    return ""


def _set_alternative_staleness(finding: Finding) -> str:
    """Record whether a stale read could explain a late or reverted write, and return a sentence."""
    states = {replica.state for replica in finding.replicas}
    earlier = own = None
    if "correct" not in states and _may_follow_expected_writes(finding):
        earlier = compute_ordering_staleness(finding)
    if finding.source != "audit" and states != {"wrong"}:
        own = compute_own_staleness(finding)
    candidates = [item for item in (earlier, own) if item is not None]
    finding.ordering_staleness_seconds = min(candidates, default=None)
    if earlier is None or finding.kind != FindingKind.LATE_WRITE:
        return ""
    return " Or it landed in time, and an earlier read was stale."


def _may_follow_expected_writes(finding: Finding) -> bool:
    """Return whether only reads say that the found stamp's write was not the last to land."""
    if (write := _find_write(finding.operations, finding.content)) is None:
        return False
    end = _get_landing_limit(write)
    return not _is_replaced(finding, write) and not any(
        item.begin >= end
        for item in finding.operations
        if item.type == "write"
        if any(read.returned == Stamp(item.writer, item.sequence) for read in finding.operations)
    )


def _has_equal_replicas(finding: Finding) -> bool:
    return len(finding.replicas) > 1 and all(
        replica.content == finding.content for replica in finding.replicas
    )


def _prove_read_before_write(finding: Finding) -> OrderProof | None:
    """Return a proof that the violating read ended before the write that it returned began."""
    read = next(filter(finding.is_violating_read, finding.operations), None)
    write = _find_write(finding.operations, finding.content)
    if read is None or write is None:
        return None
    chain = [make_stamp(read.writer, read.sequence), finding.content]
    return compute_order_proof([read, write], chain)


def _explain_clock_assumption(finding: Finding) -> str:
    """Return a sentence if a wrong order between two machines could have caused the finding."""
    if finding.order_proof is not None:
        verb, is_assumed = "rests", finding.order_proof.basis == "estimated_bounds"
    else:
        clock_ids = {item.timing.clock_id for item in finding.operations if item.timing}
        is_stamp = finding.content >= 0 and finding.kind != FindingKind.REFUSED_WRITE_APPLIED
        # A running write could have excused a mix of two writes.
        writes = {
            (run.writer, run.sequence) for run in finding.found_stamps if run.state != "corrupt"
        }
        is_mix = finding.source == "read" and finding.kind in _MIX_KINDS and len(writes) > 1
        verb, is_assumed = "may rest", len(clock_ids) > 1 and (is_stamp or is_mix)
    if not is_assumed:
        return ""
    return (
        f" This {verb} on the clock assumption: the offset between two machines' clocks did not "
        "change and change back between two clock exchanges."
    )


def _is_ordered_by_reads(finding: Finding) -> bool:
    """Return whether a write overlapped that of the found stamp, and none provably replaced it."""
    write = _find_write(finding.operations, finding.content)
    if write is None:
        return False
    end = _get_landing_limit(write)
    others = (item for item in finding.operations if item.type == "write" and item is not write)
    return not _is_replaced(finding, write) and any(item.begin < end for item in others)


def _get_landing_limit(write: Operation) -> float:
    """Return the position after which `write` may not take effect."""
    ends = [write.fence, write.end if write.outcome == "acknowledged" else None]
    return min((position for position in ends if position is not None), default=math.inf)


def _is_replaced(finding: Finding, write: Operation) -> bool:
    """Return whether a whole acknowledged write lies between `write` and the observation."""
    read = next(filter(finding.is_violating_read, finding.operations), None)
    observed_at = read.begin if read else finding.position  # a later write has replaced nothing yet
    end = _get_landing_limit(write)
    return any(
        item.outcome == "acknowledged" and item.begin >= end and (item.end or 0) < observed_at
        for item in finding.operations
        if item is not write
    )


def _explain_refused_request(finding: Finding) -> str:
    write = _find_write(finding.operations, finding.content)
    if write is None or write.first_block is None or (write.block_count or 1) == 1:
        return ""
    return (
        f" At least a part of that multi-block request ({write.block_count} blocks from block "
        f"{write.first_block}) was applied. If the store does not promise to refuse a request as "
        "a whole, set contract.atomic_refusal = false."
    )


def _find_write(operations: list[Operation], stamp: int) -> Operation | None:
    writes = (operation for operation in operations if operation.type == "write")
    return next((item for item in writes if make_stamp(item.writer, item.sequence) == stamp), None)


def _list_wrong_servers(finding: Finding) -> list[str]:
    return [item.server for item in finding.replicas if item.state in WRONG_REPLICA_STATES]
