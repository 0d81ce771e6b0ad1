"""Adds the violations that a replay of the heal rule proves, and that no note of the run has."""

import numpy as np

from stamphunt.findings.ledger import FindingLedger
from stamphunt.findings.violations import describe_stamp
from stamphunt.findings.waivers import WaiverState
from stamphunt.judge.heal.violations import ReplicaViolation
from stamphunt.model.content import MISSING, split_stamp
from stamphunt.model.findings import Finding, FindingKind, ReplicaEvidence, Stamp, classify_content
from stamphunt.model.layout import split_address
from stamphunt.model.run import RunSpec
from stamphunt.stamp.blocks import describe_sectors

_SHORTAGE_KINDS = FindingKind.MISSING_REPLICA, FindingKind.LATE_HEAL


def merge_replica_violations(
    spec: RunSpec, ledger: FindingLedger, violations: list[ReplicaViolation]
) -> None:
    """The run names a missing copy by another block of its extent, so any such finding counts."""
    rows = [
        (item, item.found.get_content(server), server)
        for item in violations
        if not item.lacks_copy
        for server in item.wrong_servers
    ]
    if not any(group.kind in _SHORTAGE_KINDS for group in ledger.get_groups()):
        shortages = {item.found.extent: item for item in violations if item.lacks_copy}
        rows += [(item, MISSING, -1) for item in shortages.values()]
    addresses = np.array([item.found.address for item, _, _ in rows], np.int64)
    contents = np.array([content for _, content, _ in rows], np.int64)
    is_new = np.ones(len(rows), np.bool_)
    for kind in FindingKind if rows else ():
        is_new &= ledger.select_new(kind, addresses, contents, WaiverState.WAIVED, recurrence=0)
    for index in np.flatnonzero(is_new).tolist():
        ledger.add_finding(_build_finding(spec, *rows[index]))


def _build_finding(
    spec: RunSpec, violation: ReplicaViolation, content: int, server: int
) -> Finding:
    found, layout, names = violation.found, spec.layout, dict(enumerate(spec.server_names))
    file_index, block = split_address(found.address)
    data = found.invalid_bytes.get(server, b"")
    kind = classify_content(content) if content < 0 else FindingKind.REPLICA_MISMATCH
    subject = f"held {describe_stamp(content)}" if content >= 0 else "was invalid or absent"
    return Finding(
        kind=kind if violation.heal_duration is None else FindingKind.LATE_HEAL,
        file=layout.get_path(file_index),
        block=block,
        expected_stamps=[Stamp(*split_stamp(stamp)) for stamp in violation.state.stamps],
        found_bytes=data,
        found_stamps=describe_sectors(data, layout, found.address),
        replicas=[
            ReplicaEvidence(server=names.get(item, f"server {item}"), state="wrong")
            for item in found.location.servers
            if item in violation.wrong_servers and found.get_content(item) == content
        ],
        summary=f"The journaled reads show that a copy {subject} after its heal deadline.",
        source="audit",
        fault_location="stored_bytes",
        heal_seconds=violation.heal_duration and violation.heal_duration / 1e9,
        position=violation.position,
        address=found.address,
        content=content,
    )
