"""All findings of a run: counted exactly, grouped by cause, and the first ones kept in detail."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from msgspec import Struct, json, structs

from stamphunt.findings.pair_set import PairSet
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.content import PREFILL_STAMP
from stamphunt.model.findings import (
    STALE_KINDS,
    WRITE_KINDS,
    WRONG_REPLICA_STATES,
    Finding,
    FindingGroup,
    FindingKind,
    FindingSource,
)
from stamphunt.model.layout import FILE_SHIFT, Layout
from stamphunt.model.scenario import Waiver

MAX_DETAILED_FINDINGS = 10_000
_MAX_DETAIL_BYTES = 256 << 20
# A tenth of the room is reserved, so that one frequent cause cannot hide the others.
_SHARED_FRACTION = 0.9
_RESERVED_PER_CAUSE = 5

_Cause = tuple[FindingKind, FindingSource, tuple[str, ...]]


class BriefFindings(Struct):
    """Findings with one cause that are only counted."""

    kind: FindingKind
    source: FindingSource
    servers: list[str]  # the replicas that were wrong
    addresses: Int64Array
    contents: Int64Array

    def select_entries(self, mask: BoolArray | slice) -> "BriefFindings":
        return structs.replace(self, addresses=self.addresses[mask], contents=self.contents[mask])


@dataclass
class _CauseCounts:
    count: int = 0
    detailed_count: int = 0
    unclassified_count: int = 0
    file_indexes: set[int] = field(default_factory=set)


def summarize_finding(finding: Finding) -> BriefFindings:
    return BriefFindings(
        finding.kind,
        finding.source,
        [item.server for item in finding.replicas if item.state in WRONG_REPLICA_STATES],
        np.array([finding.address], np.int64),
        np.array([finding.content], np.int64),
    )


def _get_cause(brief: BriefFindings) -> _Cause:
    return brief.kind, brief.source, tuple(sorted(brief.servers))


class FindingLedger:
    """Two findings are equal if they agree in address, kind and content. The first one is kept."""

    def __init__(self, layout: Layout, waivers: Iterable[Waiver] = ()) -> None:
        self._waivers = {waiver.kind: waiver.reason for waiver in waivers}
        self._keys: dict[FindingKind, PairSet] = defaultdict(PairSet)
        self._groups: dict[_Cause, _CauseCounts] = {}
        self._admitted_count = 0
        self._admitted_by_cause: Counter[_Cause] = Counter()
        # A finding holds the bytes found, and possibly other bytes of each replica.
        self._max_detailed = min(
            MAX_DETAILED_FINDINGS, _MAX_DETAIL_BYTES // (2 * layout.block_size + (16 << 10))
        )
        self._max_shared = int(self._max_detailed * _SHARED_FRACTION)
        self.findings: list[Finding] = []
        self.count = 0
        self.waived_count = 0

    def admit_finding(self, finding: Finding) -> bool:
        """Reserve room for the detail of `finding`, and return whether there was any.

        The writer of a journal admits findings before it appends them, and readers keep all that
        it admitted. So which findings are detailed does not depend on the order of the shards.
        """
        cause = _get_cause(summarize_finding(finding))
        group = self._groups.get(cause, _CauseCounts())
        cause_count = max(self._admitted_by_cause[cause], group.detailed_count)
        limit = self._max_detailed if cause_count < _RESERVED_PER_CAUSE else self._max_shared
        if self._get_used_capacity() >= limit:
            return False
        self._admitted_count = self._get_used_capacity() + 1
        self._admitted_by_cause[cause] = cause_count + 1
        return True

    def add_finding(self, finding: Finding, is_admitted: bool = False) -> bool:
        """Return whether `finding` is new. Without room for its detail, it is only counted."""
        brief = summarize_finding(finding)
        if not self.add_brief(brief, has_operations=bool(finding.operations)):
            return False
        if (is_admitted or self.admit_finding(finding)) and len(self.findings) < self._max_detailed:
            self._groups[_get_cause(brief)].detailed_count += 1
            self.findings.append(structs.replace(finding, waiver=self._waivers.get(finding.kind)))
        return True

    def add_brief(self, brief: BriefFindings, has_operations: bool = False) -> int:
        """Return the number of new findings."""
        is_new = self._get_keys(brief.kind).add(brief.addresses, brief.contents)
        addresses = brief.addresses[is_new]
        if len(addresses):
            group = self._groups.setdefault(_get_cause(brief), _CauseCounts())
            group.count += len(addresses)
            group.file_indexes.update(np.unique(addresses >> FILE_SHIFT).tolist())
            if not has_operations and self._may_hide_unwaived_kind(brief):
                # Zeros and the prefill stamp belong to no refused or unknown write.
                group.unclassified_count += int((brief.contents[is_new] > PREFILL_STAMP).sum())
            self.count += len(addresses)
            self.waived_count += len(addresses) if brief.kind in self._waivers else 0
        return len(addresses)

    def select_new(
        self, kind: FindingKind, addresses: Int64Array, contents: Int64Array
    ) -> BoolArray:
        """Mark the first occurrence of each finding that the ledger does not have."""
        return self._get_keys(kind).select_new(addresses, contents)

    def get_detail_capacity(
        self, kind: FindingKind, source: FindingSource, servers: Sequence[str]
    ) -> int:
        """Return how many more findings of a cause would be kept. No `servers` means any."""
        count = sum(
            group.count
            for (group_kind, group_source, group_servers), group in self._groups.items()
            if self._get_keys(group_kind) is self._get_keys(kind)
            and group_source == source
            and (not servers or group_servers == tuple(sorted(servers)))
        )
        reserved = min(_RESERVED_PER_CAUSE - count, self._max_detailed - self._get_used_capacity())
        return max(self._max_shared - self._get_used_capacity(), reserved, 0)

    def has_shared_capacity(self) -> bool:
        """Return whether a finding of any cause would be kept in detail."""
        return self._get_used_capacity() < self._max_shared

    def get_groups(self) -> list[FindingGroup]:
        """Return the groups, the largest first."""
        return [
            FindingGroup(
                kind=kind,
                source=source,
                servers=list(servers),
                count=group.count,
                file_count=len(group.file_indexes),
                waiver=self._waivers.get(kind),
                unclassified_count=group.unclassified_count,
            )
            for (kind, source, servers), group in sorted(
                self._groups.items(), key=lambda item: (-item[1].count, item[0])
            )
        ]

    def get_sorted_findings(self) -> list[Finding]:
        """Return the detailed findings in an order that does not depend on their arrival."""
        return sorted(
            self.findings, key=lambda item: (item.seconds, item.address, item.content, item.kind)
        )

    def write_jsonl(self, path: Path) -> None:
        """Replace `path` atomically."""
        temporary_path = path.with_name(f".{path.name}.tmp")
        with temporary_path.open("wb") as stream:
            stream.writelines(json.encode(item) + b"\n" for item in self.get_sorted_findings())
        temporary_path.replace(path)

    def _may_hide_unwaived_kind(self, brief: BriefFindings) -> bool:
        """The judge tells WRITE_KINDS from STALE_KINDS itself. The audit needs the operations."""
        return (
            brief.source != "read"
            and brief.kind in STALE_KINDS
            and brief.kind in self._waivers
            and not all(kind in self._waivers for kind in WRITE_KINDS)
        )

    def _get_used_capacity(self) -> int:
        return max(self._admitted_count, len(self.findings))

    def _get_keys(self, kind: FindingKind) -> PairSet:
        """A stale read equals the lost write of the same content, unless only one is waived."""
        if kind == FindingKind.STALE_READ and (
            (kind in self._waivers) == (FindingKind.LOST_WRITE in self._waivers)
        ):
            kind = FindingKind.LOST_WRITE
        return self._keys[kind]
