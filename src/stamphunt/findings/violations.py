"""Turns a violation into a finding, as far as the history alone can."""

from collections.abc import Sequence

import numpy as np

from stamphunt.findings.staleness import compute_staleness
from stamphunt.judge.operation_index.assembly import decode_stamp
from stamphunt.judge.ordering.proof import compute_order_proof
from stamphunt.judge.results import Violation
from stamphunt.model.arrays import Int64Array
from stamphunt.model.content import (
    FILE_NOT_FOUND,
    PREFILL_STAMP,
    ZEROS,
    decode_file_size,
    make_stamp,
    split_stamp,
)
from stamphunt.model.findings import FILE_KINDS, Finding, FindingKind, Operation
from stamphunt.model.layout import Layout, split_address
from stamphunt.model.timing import OrderProof
from stamphunt.stamp.blocks import describe_sectors, find_first_wrong_byte, generate_block

_MAX_COMPARED_STAMPS = 16

DEFECT_DESCRIPTIONS = {
    FindingKind.TORN_BLOCK: "a mix of sectors from different writes",
    FindingKind.CORRUPT_BLOCK: "bytes that no write produced",
    FindingKind.MISDIRECTED_BLOCK: "data that was written for another location",
    FindingKind.FOREIGN_BLOCK: "data of another run",
}


def describe_stamp(stamp: int) -> str:
    if stamp in (ZEROS, PREFILL_STAMP):
        return "zeros" if stamp == ZEROS else "the prefill"
    return "write {}:{}".format(*split_stamp(stamp))


def list_violation_pairs(violations: Sequence[Violation]) -> tuple[Int64Array, Int64Array]:
    """Return the addresses and the contents."""
    addresses = np.array([item.address for item in violations], np.int64)
    return addresses, np.array([item.content for item in violations], np.int64)


def _get_proven_kind(violation: Violation) -> FindingKind:
    """A read alone proves that older content was served. Only the replicas can prove a loss."""
    return FindingKind.STALE_READ if violation.kind == FindingKind.LOST_WRITE else violation.kind


def summarize_file_defect(layout: Layout, address: int, content: int) -> str:
    """Return one sentence for a client's observation of `content`, which has `Defect.FILE`."""
    if content == FILE_NOT_FOUND:
        return "The store told a client that the file does not exist, although it was created."
    requirement = f"but the file was created with {layout.file_size:,} bytes and never resized"
    if (size := decode_file_size(content)) is not None:
        return f"A client saw a size of {size:,} bytes, {requirement}."
    end = (split_address(address)[1] + 1) * layout.block_size
    return f"A read reached the end of the file before byte {end:,}, {requirement}."


def summarize_violation(violation: Violation, found: str, witness: str | None) -> str:
    """Return one sentence. `found` and `witness` name the content read and the proving write."""
    if violation.content < 0:
        return f"A read returned {DEFECT_DESCRIPTIONS.get(violation.kind, 'no valid data')}."
    match violation.kind:
        case FindingKind.LOST_WRITE | FindingKind.STALE_READ:
            reason = f"although {witness or 'a later write'} had already replaced it"
        case FindingKind.REVERTED_WRITE:
            reason = f"although an earlier read had seen {witness or 'another write'} replace it"
        case FindingKind.LATE_WRITE:
            reason = f"which landed after its write fence, over {witness or 'other content'}"
        case FindingKind.REFUSED_WRITE_APPLIED:
            reason = "although the store refused that write"
        case _:
            reason = "which was never issued for this block"
    return f"A read returned {found}, {reason}."


def build_finding(
    layout: Layout,
    violation: Violation,
    operations: Sequence[Operation] = (),
    is_sample: bool = True,
) -> Finding:
    """The violating read is added to `operations` if it is missing. `replicas` is left empty.

    Without `is_sample`, the bytes of a stamp are left out.
    """
    address, content = violation.address, violation.content
    file_index, block = split_address(address)
    found_bytes = violation.found_bytes or b""
    found = describe_stamp(content)
    if violation.found_bytes is not None:
        found = f"a part of {found}"
    elif content >= 0 and is_sample:
        found_bytes = generate_block(layout, address, content)
    witness_stamp, order_proof = _find_proven_witness(violation, operations)
    witness = describe_stamp(witness_stamp) if witness_stamp else None
    first_wrong_byte = None
    if len(found_bytes) == layout.block_size:
        expected = violation.expected[:_MAX_COMPARED_STAMPS]
        first_wrong_byte = find_first_wrong_byte(layout, address, found_bytes, expected)
    summary = summarize_violation(violation, found, witness)
    if violation.kind in FILE_KINDS:
        summary = summarize_file_defect(layout, address, content)
    read = _find_violating_read(violation, operations)
    staleness = None
    if content >= 0 and violation.read_begin >= 0:
        witnesses = [violation.witness]
        staleness = compute_staleness(operations, content, witnesses, violation.read_begin, read)
    return Finding(
        kind=_get_proven_kind(violation),
        may_be_lost=violation.kind == FindingKind.LOST_WRITE,
        file=layout.get_path(file_index),
        block=block,
        expected_stamps=list(map(decode_stamp, violation.expected)),
        found_bytes=found_bytes,
        found_stamps=describe_sectors(found_bytes, layout, address),
        replicas=[],
        summary=summary,
        source="read",
        staleness_seconds=staleness,
        found_size=decode_file_size(content),
        first_wrong_byte=first_wrong_byte,
        operations=_add_violating_read(violation, operations),
        order_proof=order_proof,
        position=read.end if read and read.end is not None else violation.position,
        address=address,
        content=content,
    )


def _find_proven_witness(
    violation: Violation, operations: Sequence[Operation]
) -> tuple[int, OrderProof | None]:
    """Return a write that is provably between the content's write and the read, and the proof.

    The judge names the latest legal write, which may overlap the content's write.
    """
    content, witness = violation.content, violation.witness
    if not witness or witness == content:
        return witness, None
    by_stamp = {make_stamp(item.writer, item.sequence): item for item in operations}
    candidates = [witness]
    if (write := by_stamp.pop(content, None)) and violation.reader in by_stamp:
        # Another stale read can seem to put an older write after the content's write.
        candidates += [
            stamp
            for stamp, item in reversed(by_stamp.items())
            if item.outcome == "acknowledged" and (item.end or 0) > write.begin
        ]
    for stamp in candidates:
        if proof := compute_order_proof(operations, [content, stamp, violation.reader]):
            return stamp, proof
    return witness, None


def _find_violating_read(violation: Violation, operations: Sequence[Operation]) -> Operation | None:
    reader = split_stamp(violation.reader)
    return next((item for item in operations if (item.writer, item.sequence) == reader), None)


def _add_violating_read(violation: Violation, operations: Sequence[Operation]) -> list[Operation]:
    writer, sequence = split_stamp(violation.reader)
    if _find_violating_read(violation, operations) or violation.read_begin < 0:
        return list(operations)
    is_whole_stamp = violation.content >= 0 and violation.found_bytes is None
    read = Operation(
        type="read",
        writer=writer,
        sequence=sequence,
        begin=violation.read_begin,
        end=violation.position,
        outcome="returned",
        returned=decode_stamp(violation.content) if is_whole_stamp else None,
    )
    return sorted([*operations, read], key=lambda item: item.begin)
