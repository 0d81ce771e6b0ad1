"""Counts the rows of the table of findings exactly, by cause and waiver, and keeps their sample."""

import os
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec import json, structs

from stamphunt.findings.pair_set import PairSet
from stamphunt.findings.sample import SampleBudget, SampleClass
from stamphunt.findings.table import AuditStage, FindingFacts, FindingTable
from stamphunt.findings.waivers import WaiverMatch, WaiverSet, WaiverState
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.findings import FILE_KINDS, Finding, FindingGroup, FindingKind, FindingSource
from stamphunt.model.layout import FILE_SHIFT, Layout
from stamphunt.model.scenario import Waiver
from stamphunt.model.signature import SequenceFindings, Signature
from stamphunt.runtime.disk import sync_directory

HEALABLE_KINDS = (
    FindingKind.WRONG_SIZE,
    FindingKind.REPLICA_MISMATCH,
    FindingKind.MISSING_REPLICA,
    FindingKind.WRONG_SIZE,
    FindingKind.UNEXPECTED_FILE,
)


class _Cause(NamedTuple):
    kind: FindingKind
    source: FindingSource
    servers: tuple[str, ...]
    may_be_lost: bool
    match: WaiverMatch
    recurrence: int
    is_inherited: bool  # from an earlier run, whose own count met the waiver's `max_count`


@dataclass
class _CauseCounts:
    count: int = 0
    counts_by_file: Counter[int] = field(default_factory=Counter)
    # By signature and fault. It includes the replaced findings, whose facts are not kept.
    added_counts: Counter[tuple[Signature, str]] = field(default_factory=Counter)
    replaceable: PairSet = field(default_factory=PairSet)
    replaced: PairSet = field(default_factory=PairSet)

    def select_present(self, addresses: Int64Array, contents: Int64Array) -> BoolArray:
        pairs = addresses, contents
        return self.replaceable.select_present(*pairs) & ~self.replaced.select_present(*pairs)


class _Sample(NamedTuple):
    finding: Finding
    cause: _Cause
    sample_class: SampleClass


def write_findings(path: Path, findings: Iterable[Finding]) -> None:
    """Replace `path` atomically and durably."""
    temporary_path = path.with_name(f".{path.name}.tmp")
    with temporary_path.open("wb") as stream:
        stream.writelines(json.encode(item) + b"\n" for item in findings)
        stream.flush()
        os.fsync(stream.fileno())
    temporary_path.replace(path)
    sync_directory(path.parent)


class FindingLedger:
    """Two findings are equal if they agree in address, kind and content. The first one is kept.

    Better evidence replaces a finding with the same address and content: a `lost_write` replaces a
    finding that `may_be_lost`, and a `late_heal` replaces the mismatch of the same servers.
    A finding is waived only if each of its observations is, so one that is not replaces it too.
    Damage that returns after its `late_heal` is a new finding, with the next `recurrence`.
    """

    def __init__(
        self, layout: Layout, waivers: Iterable[Waiver] = (), continuation_index: int = 0
    ) -> None:
        waivers = list(waivers)
        self._waivers = WaiverSet(waivers)
        self._waived_kinds = {item.kind for item in waivers}
        self._continuation_index = continuation_index
        self._keys: defaultdict[tuple[FindingKind, WaiverState, int], PairSet] = defaultdict(
            PairSet
        )
        self._healed: defaultdict[int, PairSet] = defaultdict(PairSet)  # by recurrence
        self._groups: dict[_Cause, _CauseCounts] = {}
        self._observations = PairSet()
        self._budget = SampleBudget(layout)
        self._samples: dict[tuple[FindingKind, int, int, int], _Sample] = {}
        self._counts_by_waiver: Counter[tuple[Waiver, ...]] = Counter()
        self.count = 0
        self.replaced_count = 0  # by a finding of another kind

    @property
    def waived_count(self) -> int:
        groups = self._groups.items()
        return sum(group.count for cause, group in groups if self._get_reason(cause) is not None)

    @property
    def findings(self) -> list[Finding]:
        return [
            structs.replace(finding, waiver=self._get_reason(cause))
            for finding, cause, _ in self._samples.values()
        ]

    def get_first_findings(self) -> dict[tuple[Signature, bool], Finding]:
        """Return the first sampled finding of each signature, by whether it is waived."""
        firsts: dict[SampleClass, _Sample] = {}
        for sample in self._samples.values():
            firsts.setdefault(sample.sample_class, sample)
        return {
            (sample_class.signature, self._get_reason(cause) is not None): finding
            for finding, cause, sample_class in reversed(firsts.values())
        }

    def has_final_failure(self) -> bool:
        """Return whether a finding is unwaived, and no waived one can replace it."""
        return any(
            group.count
            and self._get_reason(cause) is None
            and self._waived_kinds.isdisjoint(_list_replacing_kinds(cause))
            for cause, group in self._groups.items()
        )

    def select_damaged(self, addresses: Int64Array) -> BoolArray:
        """Mark the blocks that have a finding, or whose file has one about its name or size."""
        groups = (group for cause, group in self._groups.items() if cause.kind in FILE_KINDS)
        files = [index for group in groups for index in +group.counts_by_file]
        is_damaged = self._observations.select_addresses(addresses)
        return is_damaged | np.isin(addresses >> FILE_SHIFT, files)

    def number_rows(self, table: FindingTable, stage: AuditStage = AuditStage.LOAD) -> FindingTable:
        """Set the facts that depend on the moment of the report, before `table` is journaled."""
        recurrences = np.zeros(len(table), np.int64)
        for (kind, source), rows in table.group_rows(lambda item: (item.kind, item.source)).items():
            if source == "audit":
                pairs = table.addresses[rows], table.contents[rows]
                recurrences[rows] = self._get_recurrences(kind, *pairs)
        return table.replace_facts(
            recurrences,
            lambda index, number: structs.replace(
                table.facts[index],
                recurrence=number,
                continuation_index=self._continuation_index,
                audit_stage=stage,
            ),
        )

    def select_unrecorded(self, table: FindingTable) -> BoolArray:
        """Mark the rows that differ from all that were added. The waivers do not matter."""
        return self._observations.select_new(table.addresses, table.compute_observation_ids())

    def admit_samples(self, table: FindingTable) -> list[int]:
        """Reserve the sample's capacity for new findings of `table`, and return their rows.

        The classes take turns, so the first rows are the most diverse.
        """
        is_new = np.zeros(len(table), np.bool_)
        for cause, rows in table.group_rows(self._get_cause).items():
            is_new[rows] = self._select_counted(cause, table.addresses[rows], table.contents[rows])[
                0
            ]
        ranked: list[tuple[int, int]] = []
        for sample_class, rows in table.group_rows(self._get_sample_class).items():
            rows = rows[is_new[rows]]
            ranked += enumerate(
                rows[: self._budget.admit_findings(sample_class, len(rows))].tolist()
            )
        return [row for _, row in sorted(ranked)]

    def add_table(self, table: FindingTable, samples: Mapping[int, Finding]) -> None:
        """`samples` are the admitted findings, by row."""
        self._observations.add(table.addresses, table.compute_observation_ids())
        sampled_rows = list(samples)
        for cause, rows in table.group_rows(self._get_cause).items():
            rows = rows[self._add_entries(cause, table.addresses[rows], table.contents[rows])]
            indexes, counts = np.unique(table.facts_indexes[rows], return_counts=True)
            for index, count in zip(indexes.tolist(), counts.tolist(), strict=True):
                facts = table.facts[index]
                event_id = "".join(facts.sequence_event_ids[-1:])
                self._groups[cause].added_counts[facts.signature, event_id] += count
            for row in rows[np.isin(rows, sampled_rows)].tolist():
                finding, sample_class = samples[row], self._get_sample_class(table.get_facts(row))
                key = cause.kind, cause.recurrence, finding.address, finding.content
                self._samples[key] = _Sample(finding, cause, sample_class)
                self._budget.keep_finding(sample_class)

    def add_finding(self, finding: Finding) -> bool:
        """Add a finding that no note has, and return whether it changed the groups."""
        table = FindingTable.from_findings([finding])
        is_new = self._select_counted(
            self._get_cause(table.facts[0]), table.addresses, table.contents
        )[0]
        self.add_table(table, dict.fromkeys(self.admit_samples(table), finding))
        return bool(is_new.item())

    def restore_finding(self, finding: Finding) -> None:
        """Add a finding of `findings.jsonl`, unless the ledger has it in any waiver state."""
        table = FindingTable.from_findings([finding])
        pairs = table.addresses, table.contents
        if self.select_new(finding.kind, *pairs, WaiverState.WAIVED, finding.recurrence).item():
            self.add_table(table, {0: finding})

    def select_new(
        self,
        kind: FindingKind,
        addresses: Int64Array,
        contents: Int64Array,
        state: WaiverState = WaiverState.UNWAIVED,
        recurrence: int | None = None,
    ) -> BoolArray:
        """Mark the first occurrence of each finding that the ledger lacks in `state` or worse.

        Without `recurrence`, each entry has the one that the audit would report now.
        """
        if recurrence is None:
            recurrences = self._get_recurrences(kind, addresses, contents)
            is_new = np.zeros(len(addresses), np.bool_)
            for number in np.unique(recurrences).tolist():
                mask = recurrences == number
                is_new[mask] = self.select_new(kind, addresses[mask], contents[mask], state, number)
            return is_new
        is_new = self._keys[kind, state, recurrence].select_new(addresses, contents)
        for other in list(WaiverState)[state + 1 :]:
            is_new &= ~self._keys[kind, other, recurrence].select_present(addresses, contents)
        return is_new

    def get_groups(self) -> list[FindingGroup]:
        """Return the groups, the largest first."""
        groups: dict[tuple[object, ...], FindingGroup] = {}
        files: defaultdict[tuple[object, ...], set[int]] = defaultdict(set)
        for cause, counts in self._groups.items():
            kind, source, servers, _, (state, waivers), *_ = cause
            key = kind, source, servers, (reason := self._get_reason(cause))
            group = groups.setdefault(
                key,
                FindingGroup(
                    kind=kind,
                    source=source,
                    servers=list(servers),
                    count=0,
                    file_count=0,
                    waiver=reason,
                ),
            )
            files[key].update(+counts.counts_by_file)
            group.count += counts.count
            group.file_count = len(files[key])
            if reason is not None:
                group.unclassified_count += counts.count * (state == WaiverState.UNCLASSIFIED)
                group.unattributed_count += counts.count * (state == WaiverState.UNATTRIBUTED)
            elif waivers:
                group.exceeded_max_count = waivers[-1].max_count
        return sorted(
            (group for group in groups.values() if group.count),
            key=lambda item: (-item.count, item.kind, item.source, item.servers, item.waiver or ""),
        )

    def list_sequence_counts(self) -> list[SequenceFindings]:
        """The replaced findings of a cause are subtracted in proportion."""
        totals: Counter[tuple[Signature, str, bool]] = Counter()
        for cause, group in self._groups.items():
            is_waived, added_count = self._get_reason(cause) is not None, group.added_counts.total()
            for (signature, event_id), count in group.added_counts.items():
                totals[signature, event_id, is_waived] += count * group.count // added_count
        return [
            SequenceFindings(signature, event_id, count, is_waived)
            for (signature, event_id, is_waived), count in (+totals).items()
        ]

    def get_sorted_findings(self) -> list[Finding]:
        """Return the detailed findings in an order that does not depend on their arrival."""
        return sorted(
            self.findings, key=lambda item: (item.seconds, item.address, item.content, item.kind)
        )

    def write_jsonl(self, path: Path) -> None:
        write_findings(path, self.get_sorted_findings())

    def _get_recurrences(
        self, kind: FindingKind, addresses: Int64Array, contents: Int64Array
    ) -> Int64Array:
        """A `late_heal` has the recurrence of the last report of the damage."""
        recurrences = np.zeros(len(addresses), np.int64)
        for number, healed in self._healed.items():
            if kind in HEALABLE_KINDS:
                recurrences += healed.select_present(addresses, contents)
            elif kind == FindingKind.LATE_HEAL:
                keys = [
                    keys
                    for key, keys in self._keys.items()
                    if key[0] in HEALABLE_KINDS and key[2] == number + 1
                ]
                is_reported = [item.select_present(addresses, contents) for item in keys]
                recurrences += np.any(is_reported, axis=0)
        return recurrences

    def _select_counted(
        self, cause: _Cause, addresses: Int64Array, contents: Int64Array
    ) -> tuple[BoolArray, int]:
        """Mark the findings that would count, and count the new ones that a known loss replaces."""
        pairs = addresses, contents
        is_new = self.select_new(cause.kind, *pairs, cause.match.state, cause.recurrence)
        if not cause.may_be_lost:
            return is_new, 0
        is_lost = ~self.select_new(FindingKind.LOST_WRITE, *pairs, WaiverState.WAIVED)
        return is_new & ~is_lost, int((is_new & is_lost).sum())

    def _add_entries(self, cause: _Cause, addresses: Int64Array, contents: Int64Array) -> BoolArray:
        is_new, replaced_count = self._select_counted(cause, addresses, contents)
        self.replaced_count += replaced_count
        if is_new.any():
            pairs = addresses[is_new], contents[is_new]
            self._remove_replaced_findings(cause, *pairs)
            self._keys[cause.kind, cause.match.state, cause.recurrence].add(*pairs)
            group = self._groups.setdefault(cause, _CauseCounts())
            if cause.may_be_lost or cause.kind in HEALABLE_KINDS or cause.match.waivers:
                group.replaceable.add(*pairs)
            self._update_counts(cause, pairs[0], sign=1)
        return is_new

    def _remove_replaced_findings(
        self, new_cause: _Cause, addresses: Int64Array, contents: Int64Array
    ) -> None:
        for cause, group in self._groups.items():
            if not _is_replaced(cause, new_cause):
                continue
            if (is_present := group.select_present(addresses, contents)).any():
                pairs = addresses[is_present], contents[is_present]
                group.replaced.add(*pairs)
                if cause.kind != new_cause.kind == FindingKind.LATE_HEAL:
                    self._healed[cause.recurrence].add(*pairs)
                self._update_counts(cause, pairs[0], sign=-1)
                self.replaced_count += len(pairs[0]) * (cause.kind != new_cause.kind)
                for key in zip(pairs[0].tolist(), pairs[1].tolist(), strict=True):
                    if sample := self._samples.pop((cause.kind, cause.recurrence, *key), None):
                        self._budget.release_finding(sample.sample_class)

    def _update_counts(self, cause: _Cause, addresses: Int64Array, sign: int) -> None:
        group, change = self._groups[cause], sign * len(addresses)
        files, counts = np.unique(addresses >> FILE_SHIFT, return_counts=True)
        group.counts_by_file.update(
            dict(zip(files.tolist(), (sign * counts).tolist(), strict=True))
        )
        group.count += change
        self.count += change
        if cause.match.waivers and not cause.is_inherited:
            self._counts_by_waiver[cause.match.waivers] += change

    def _get_cause(self, facts: FindingFacts) -> _Cause:
        return _Cause(
            facts.kind,
            facts.source,
            facts.servers,
            FindingKind.LOST_WRITE in facts.other_kinds,
            self._waivers.match_finding(facts),
            facts.recurrence,
            facts.continuation_index not in (None, self._continuation_index),
        )

    def _get_sample_class(self, facts: FindingFacts) -> SampleClass:
        state = self._waivers.match_finding(facts).state
        return SampleClass(facts.signature, state, facts.servers)

    def _get_reason(self, cause: _Cause) -> str | None:
        """A waiver that has exceeded its `max_count` covers nothing of this run."""
        counts = Counter[tuple[Waiver, ...]]() if cause.is_inherited else self._counts_by_waiver
        waiver = self._waivers.select_waiver(cause.match.waivers, counts)
        return waiver.reason if waiver else None


def _list_replacing_kinds(cause: _Cause) -> list[FindingKind]:
    kinds = [FindingKind.LOST_WRITE] if cause.may_be_lost else []
    if cause.source == "audit" and cause.kind in HEALABLE_KINDS:
        kinds.append(FindingKind.LATE_HEAL)
    return kinds


def _is_replaced(old: _Cause, new: _Cause) -> bool:
    """Both findings have the same address and content."""
    if old.recurrence != new.recurrence:
        return False
    if old.kind == new.kind:
        return old.match.state < new.match.state
    if new.kind == FindingKind.LATE_HEAL:
        return old.kind in HEALABLE_KINDS and (old.source, old.servers) == (
            new.source,
            new.servers,
        )
    return new.kind == FindingKind.LOST_WRITE and old.may_be_lost
