"""Decides which findings a scenario's waivers cover."""

from collections.abc import Iterable

from stamphunt.model.findings import Finding, FindingKind
from stamphunt.model.scenario import Waiver


class WaiverSet:
    def __init__(self, waivers: Iterable[Waiver]) -> None:
        self._waivers = sorted(waivers, key=lambda waiver: waiver.action is not None)

    def covers_kind(self, kind: FindingKind) -> bool:
        """Return whether every finding of `kind` is waived, whatever its fault."""
        return any(waiver.kind == kind and waiver.action is None for waiver in self._waivers)

    def has_equal_scope(self, first: FindingKind, second: FindingKind) -> bool:
        """Return whether the two kinds are waived for the same faults."""
        scopes = [
            {waiver.action for waiver in self._waivers if waiver.kind == kind}
            for kind in (first, second)
        ]
        return scopes[0] == scopes[1]

    def find_reason(self, kind: FindingKind, finding: Finding | None) -> str | None:
        """Without the detail in `finding`, return the reason of a waiver that may cover it."""
        for waiver in self._waivers:
            if waiver.kind == kind and (
                waiver.action is None or finding is None or _may_result_from(finding, waiver.action)
            ):
                return waiver.reason
        return None


def _may_result_from(finding: Finding, action: str) -> bool:
    """A fault that had healed before the finding's newest write began cannot be its cause."""
    stamps = {(item.writer, item.sequence) for item in finding.expected_stamps}
    found_stamps = {(item.writer, item.sequence) for item in finding.found_stamps}
    begins = (
        item.begin
        for item in finding.operations
        if item.type == "write" and (item.writer, item.sequence) in stamps | found_stamps
    )
    write_position = max(begins, default=0)
    return any(
        event.healed_position is None or write_position <= event.healed_position
        for event in finding.faults
        if event.action == action and not event.skipped
    )
