"""Groups the blocks that one fault sequence has damaged in one way on the same replicas."""

from dataclasses import dataclass, field

from stamphunt.findings.signatures import list_last_sequence
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.findings import Finding
from stamphunt.report.verdict_text import join_limited

Cause = tuple[str, str, tuple[str, ...], str | None]  # kind, source, wrong servers, waiver

_MAX_LISTED_FILES = 3
_MAX_LISTED_RANGES = 4


def get_cause(finding: Finding) -> Cause:
    return (
        str(finding.kind),
        finding.source,
        tuple(sorted(finding.list_wrong_servers())),
        finding.waiver,
    )


@dataclass
class Incident:
    """It has only the findings that kept their details."""

    cause: Cause
    faults: list[FaultEvent]  # the oldest first
    first_seconds: float
    last_seconds: float
    offsets: list[int] = field(default_factory=list)  # in `findings.jsonl`
    blocks_by_file: dict[str, set[int]] = field(default_factory=dict)

    def describe_blocks(self) -> list[str]:
        files = sorted(self.blocks_by_file.items(), key=lambda item: -len(item[1]))
        lines = [
            f"{name.rpartition('/')[2]}: {join_limited(_list_ranges(blocks), _MAX_LISTED_RANGES)}"
            for name, blocks in files[:_MAX_LISTED_FILES]
        ]
        rest = files[_MAX_LISTED_FILES:]
        return lines + [f"and {len(rest):,} more file(s)"] * bool(rest)


class IncidentTable:
    def __init__(self) -> None:
        self._incidents: dict[tuple[Cause, str], Incident] = {}

    def add_finding(self, finding: Finding, offset: int) -> None:
        cause, seconds, faults = get_cause(finding), finding.seconds, list_last_sequence(finding)
        key = cause, (faults[0].sequence_id or faults[0].id) if faults else ""
        incident = self._incidents.setdefault(key, Incident(cause, faults, seconds, seconds))
        incident.first_seconds = min(incident.first_seconds, seconds)
        incident.last_seconds = max(incident.last_seconds, seconds)
        incident.offsets.append(offset)
        incident.blocks_by_file.setdefault(finding.file, set()).add(finding.block)

    def list_incidents(self) -> list[Incident]:
        """The unwaived ones come first, and then the oldest."""
        incidents = self._incidents.values()
        return sorted(incidents, key=lambda item: (item.cause[3] is not None, item.first_seconds))


def _list_ranges(blocks: set[int]) -> list[str]:
    firsts = sorted(block for block in blocks if block - 1 not in blocks)
    lasts = sorted(block for block in blocks if block + 1 not in blocks)
    return [str(a) if a == b else f"{a}-{b}" for a, b in zip(firsts, lasts, strict=True)]
