"""Picks examples from `findings.jsonl` in one pass, without holding the file in memory."""

import io
import itertools
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

from msgspec import json

from stamphunt.model.findings import Finding, FindingGroup
from stamphunt.model.output_files import FINDINGS_FILE
from stamphunt.model.stored_json import decode_json_lines, read_json_lines
from stamphunt.report.causes import SequenceCounts, describe_preceding_sequence
from stamphunt.report.incidents import Cause, Incident, IncidentTable
from stamphunt.report.verdict_text import sort_groups

MAX_INCIDENT_EXAMPLES = 3


@dataclass(frozen=True)
class FindingIndex:
    examples: list[Finding]
    seconds: list[float]  # when each finding of the file was reported
    sequence_counts: SequenceCounts
    incidents: list[Incident]
    example_offsets: list[int]


def get_group_cause(group: FindingGroup) -> Cause:
    return str(group.kind), group.source, tuple(sorted(group.servers)), group.waiver


def read_findings(directory: Path) -> Iterator[Finding]:
    return (finding for _, finding in read_json_lines(directory / FINDINGS_FILE, Finding))


def index_findings(path: Path, groups: Sequence[FindingGroup], limit: int) -> FindingIndex:
    """Both passes use one descriptor, because a running run replaces the file."""
    with path.open("rb", buffering=1 << 20) if path.exists() else io.BytesIO() as stream:
        return _index_stream(stream, groups, limit)


def _index_stream(stream: BinaryIO, groups: Sequence[FindingGroup], limit: int) -> FindingIndex:
    """Take up to `limit` examples: one of each kind, then from each cause in turn.

    An incident has at most `MAX_INCIDENT_EXAMPLES`, and all incidents of a cause take turns.
    """
    offsets: dict[Cause, list[int]] = {get_group_cause(group): [] for group in sort_groups(groups)}
    seconds, table = [], IncidentTable()
    sequence_counts: SequenceCounts = Counter()
    for offset, finding in decode_json_lines(stream, Finding):
        table.add_finding(finding, offset)
        seconds.append(finding.seconds)
        sequence_counts[str(finding.kind), describe_preceding_sequence(finding)] += 1
    incidents = table.list_incidents()
    for rank in range(MAX_INCIDENT_EXAMPLES):
        for incident in incidents:
            offsets.setdefault(incident.cause, []).extend(incident.offsets[rank : rank + 1])
    first_by_kind: dict[str, int] = {}
    for cause, cause_offsets in offsets.items():
        if cause_offsets:
            first_by_kind.setdefault(cause[0], cause_offsets[0])
    rounds = itertools.zip_longest(*(items[:limit] for items in offsets.values()))
    others = (offset for offset in itertools.chain.from_iterable(rounds) if offset is not None)
    selected = set(list(dict.fromkeys([*first_by_kind.values(), *others]))[:limit])
    ordered = [item for items in offsets.values() for item in items if item in selected]
    examples = []
    for offset in ordered:
        stream.seek(offset)
        examples.append(json.decode(stream.readline(), type=Finding))
    return FindingIndex(examples, seconds, sequence_counts, incidents, ordered)
