"""All findings of a run: counted exactly, grouped by cause, and the first ones kept in detail."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec import Struct, json, structs

from stamphunt.findings.pair_set import PairSet
from stamphunt.findings.waivers import WaiverSet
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
# A tenth of the capacity is reserved, so that one frequent cause cannot hide the others.
_SHARED_FRACTION = 0.9
_RESERVED_PER_CAUSE = 5

_HEALABLE_KINDS = (FindingKind.REPLICA_MISMATCH, FindingKind.MISSING_REPLICA)


class _Cause(NamedTuple):
    kind: FindingKind
    source: FindingSource
    servers: tuple[str, ...]
    waiver: str | None


class BriefFindings(Struct):
    """Findings with one cause that are only counted."""

    kind: FindingKind
    source: FindingSource
    servers: list[str]  # the replicas that were wrong
    addresses: Int64Array
    contents: Int64Array
    may_be_lost: bool = False  # as in Finding

    def select_entries(self, mask: BoolArray | slice) -> "BriefFindings":
        return structs.replace(self, addresses=self.addresses[mask], contents=self.contents[mask])


@dataclass
class _CauseCounts:
    count: int = 0
    detailed_count: int = 0
    unclassified_count: int = 0
    unattributed_count: int = 0
    counts_by_file: Counter[int] = field(default_factory=Counter)
    replaceable: PairSet = field(default_factory=PairSet)  # also those that have been replaced


def summarize_finding(finding: Finding) -> BriefFindings:
    return BriefFindings(
        finding.kind,
        finding.source,
        [item.server for item in finding.replicas if item.state in WRONG_REPLICA_STATES],
        np.array([finding.address], np.int64),
        np.array([finding.content], np.int64),
        finding.may_be_lost and finding.kind == FindingKind.STALE_READ,
    )


class FindingLedger:
    """Two findings are equal if they agree in address, kind and content. The first one is kept.

    Better evidence replaces a finding with the same address and content: a `lost_write` replaces a
    `stale_read` that `may_be_lost`, and a `late_heal` replaces the mismatch of the same servers.
    """

    def __init__(self, layout: Layout, waivers: Iterable[Waiver] = ()) -> None:
        self._waivers = WaiverSet(waivers)
        self._keys: dict[FindingKind, PairSet] = defaultdict(PairSet)
        self._unconfirmed_keys = PairSet()  # of findings that may be lost; not in `_keys`
        self._groups: dict[_Cause, _CauseCounts] = {}
        self._admitted_count = 0
        self._admitted_by_cause: Counter[_Cause] = Counter()
        # A finding holds the bytes found, and possibly other bytes of each replica.
        self._max_detailed = min(
            MAX_DETAILED_FINDINGS, _MAX_DETAIL_BYTES // (2 * layout.block_size + (16 << 10))
        )
        self._max_shared = int(self._max_detailed * _SHARED_FRACTION)
        self._details: dict[tuple[FindingKind, int, int], Finding] = {}
        self.count = 0
        self.waived_count = 0

    @property
    def findings(self) -> list[Finding]:
        return list(self._details.values())

    def admit_finding(self, finding: Finding) -> bool:
        """Reserve capacity for the detail of `finding`, and return whether there was any.

        The writer of a journal admits findings before it appends them, and readers keep all that
        it admitted. So which findings are detailed does not depend on the order of the shards.
        """
        cause = self._get_cause(summarize_finding(finding), finding)
        group = self._groups.get(cause, _CauseCounts())
        cause_count = max(self._admitted_by_cause[cause], group.detailed_count)
        limit = self._max_detailed if cause_count < _RESERVED_PER_CAUSE else self._max_shared
        if self._get_used_capacity() >= limit:
            return False
        self._admitted_count = self._get_used_capacity() + 1
        self._admitted_by_cause[cause] = cause_count + 1
        return True

    def add_finding(self, finding: Finding, is_admitted: bool = False) -> bool:
        """Return whether `finding` is new. Beyond the capacity for details, it is only counted."""
        brief = summarize_finding(finding)
        if not self.add_brief(brief, finding):
            return False
        if (is_admitted or self.admit_finding(finding)) and len(self._details) < self._max_detailed:
            cause = self._get_cause(brief, finding)
            self._groups[cause].detailed_count += 1
            finding = structs.replace(finding, waiver=cause.waiver)
            self._details[finding.kind, finding.address, finding.content] = finding
        return True

    def add_brief(self, brief: BriefFindings, finding: Finding | None = None) -> int:
        """Return the number of new findings. `finding` is the detail of a single entry."""
        brief = brief.select_entries(self.select_new(brief.kind, brief.addresses, brief.contents))
        keys = self._get_keys(brief.kind)
        if brief.may_be_lost:
            keys, lost_keys = self._unconfirmed_keys, self._keys[FindingKind.LOST_WRITE]
            brief = brief.select_entries(lost_keys.select_new(brief.addresses, brief.contents))
        if not len(brief.addresses):
            return 0
        self._remove_replaced_findings(brief)
        keys.add(brief.addresses, brief.contents)
        cause = self._get_cause(brief, finding)
        group = self._groups.setdefault(cause, _CauseCounts())
        if brief.may_be_lost or brief.kind in _HEALABLE_KINDS:
            group.replaceable.add(brief.addresses, brief.contents)
        if (
            finding is None
            and cause.waiver is not None
            and not self._waivers.covers_kind(cause.kind)
        ):
            group.unattributed_count += len(brief.addresses)
        has_operations = finding is not None and bool(finding.operations)
        if not has_operations and not brief.may_be_lost and self._may_hide_write_kind(cause):
            # Zeros and the prefill stamp belong to no refused or unknown write.
            group.unclassified_count += int((brief.contents > PREFILL_STAMP).sum())
        self._update_counts(cause, brief.addresses, brief.may_be_lost, sign=1)
        return len(brief.addresses)

    def select_new(
        self, kind: FindingKind, addresses: Int64Array, contents: Int64Array
    ) -> BoolArray:
        """Mark the first occurrence of each finding that the ledger does not have."""
        is_new = self._get_keys(kind).select_new(addresses, contents)
        if kind == FindingKind.STALE_READ:
            is_new &= ~self._unconfirmed_keys.select_present(addresses, contents)
        return is_new

    def get_detail_capacity(
        self, kind: FindingKind, source: FindingSource, servers: Sequence[str]
    ) -> int:
        """Return how many more findings of a cause would be kept. No `servers` means any."""
        count = sum(
            group.count
            for (group_kind, group_source, group_servers, _), group in self._groups.items()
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
                file_count=len(+group.counts_by_file),
                waiver=waiver,
                unattributed_count=min(group.unattributed_count, group.count),
                unclassified_count=min(group.unclassified_count, group.count),
            )
            for (kind, source, servers, waiver), group in sorted(
                self._groups.items(),
                key=lambda item: (-item[1].count, item[0]._replace(waiver=item[0].waiver or "")),
            )
            if group.count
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

    def _remove_replaced_findings(self, brief: BriefFindings) -> None:
        """Each entry of `brief` is new, so no finding is removed twice."""
        is_loss = brief.kind == FindingKind.LOST_WRITE
        if brief.kind == FindingKind.LATE_HEAL:
            causes = [
                cause
                for cause in self._groups
                if cause.kind in _HEALABLE_KINDS
                and (cause.source, list(cause.servers)) == (brief.source, sorted(brief.servers))
            ]
        elif (
            is_loss and self._unconfirmed_keys.select_present(brief.addresses, brief.contents).any()
        ):
            causes = [cause for cause in self._groups if cause.kind == FindingKind.STALE_READ]
        else:
            return
        for cause in causes:
            group = self._groups[cause]
            replaced = brief.select_entries(
                group.replaceable.select_present(brief.addresses, brief.contents)
            )
            self._update_counts(cause, replaced.addresses, may_be_lost=is_loss, sign=-1)
            for key in zip(replaced.addresses.tolist(), replaced.contents.tolist(), strict=True):
                group.detailed_count -= self._details.pop((cause.kind, *key), None) is not None

    def _update_counts(
        self, cause: _Cause, addresses: Int64Array, may_be_lost: bool, sign: int
    ) -> None:
        group, change = self._groups[cause], sign * len(addresses)
        files, counts = np.unique(addresses >> FILE_SHIFT, return_counts=True)
        group.counts_by_file.update(
            dict(zip(files.tolist(), (sign * counts).tolist(), strict=True))
        )
        group.count += change
        self.count += change
        if cause.waiver is not None:
            self.waived_count += change
            if may_be_lost and not self._waivers.covers_kind(FindingKind.LOST_WRITE):
                group.unclassified_count += change

    def _get_cause(self, brief: BriefFindings, finding: Finding | None) -> _Cause:
        waiver = self._waivers.find_reason(brief.kind, finding)
        return _Cause(brief.kind, brief.source, tuple(sorted(brief.servers)), waiver)

    def _may_hide_write_kind(self, cause: _Cause) -> bool:
        """The judge tells WRITE_KINDS from STALE_KINDS itself. The audit needs the operations."""
        return (
            cause.source != "read"
            and cause.kind in STALE_KINDS
            and cause.waiver is not None
            and not all(map(self._waivers.covers_kind, WRITE_KINDS))
        )

    def _get_used_capacity(self) -> int:
        return max(self._admitted_count, len(self._details))

    def _get_keys(self, kind: FindingKind) -> PairSet:
        """A stale read equals the lost write of the same content, unless only one is waived."""
        if kind == FindingKind.STALE_READ and self._waivers.has_equal_scope(
            kind, FindingKind.LOST_WRITE
        ):
            kind = FindingKind.LOST_WRITE
        return self._keys[kind]
