"""The manifest of the damage that the last complete audit found, with the actions that caused it.

A later verification or continuation cannot blame that damage on a fault of its own. Its finding
inherits the actions of the entries that describe the same damage, and of no others.
"""

from array import array
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from typing import NamedTuple

import numpy as np
from msgspec import Struct, field, structs

from stamphunt.findings.table import AuditStage, FindingFacts, FindingRow, FindingTable
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.content import ZEROS, make_stamp
from stamphunt.model.findings import FILE_KINDS, FindingKind
from stamphunt.model.layout import FILE_SHIFT, Layout
from stamphunt.targets.control_protocol import ROUTE_PROBE_STAMP

_MAX_ENTRY_COUNT = 1 << 22  # of 32 bytes each, in etcd. Further damage inherits nothing.
_NO_STAMP = -1
_DIGEST_MASK = (1 << 63) - 1
# Such a finding says nothing about the content of the copies that it names.
_MASKING_KINDS = (*FILE_KINDS, FindingKind.MISSING_REPLICA, FindingKind.UNREADABLE_BLOCK)
# The columns of an entry. The subject is a block's or a script's address. A block has one entry
# for each write that it should hold, because equal content after another write is new damage.
_SUBJECT, _DIGEST, _STAMP, _FACTS_INDEX = _COLUMNS = range(4)


class DamageFacts(Struct, frozen=True, array_like=True):
    """What the entries of many subjects share. A script's digests count its copies themselves."""

    actions: tuple[str, ...]
    unproven_actions: tuple[str, ...]
    is_reply: bool  # a client's answer, which proves nothing about the copies
    copy_count: int = 0  # of the wrong copies
    correct_servers: tuple[str, ...] = ()

    def covers_copies(self, finding: FindingFacts) -> bool:
        """A wrong copy may have moved to a new server, but not have spread to a correct one."""
        if finding.script:
            return finding.source != "audit" or not self.is_reply
        if self.is_reply and finding.source == "audit":
            return False
        has_spread = not set(finding.servers).isdisjoint(self.correct_servers)
        return len(finding.servers) <= self.copy_count and not has_spread


class DamageManifest(Struct):
    facts: list[DamageFacts] = []
    # The columns of the entries one after another. The entries are sorted by subject.
    columns: Int64Array = field(default_factory=lambda: np.zeros(0, np.int64))

    def get_entries(self) -> Int64Array:
        return self.columns.reshape(len(_COLUMNS), -1).T

    def match_rows(self, table: FindingTable) -> list[frozenset[DamageFacts]]:
        """Return, for each row, the facts of the entries with the same damage."""
        entries, matches = self.get_entries(), [frozenset[DamageFacts]()] * len(table)
        starts = entries[:, _SUBJECT].searchsorted(table.addresses, "left")
        ends = entries[:, _SUBJECT].searchsorted(table.addresses, "right")
        rows = np.flatnonzero(starts < ends)
        for index, row in zip(rows.tolist(), table.select_rows(rows).iterate_rows(), strict=True):
            matches[index] = self._match_row(row, entries[starts[index] : ends[index]])
        return matches

    def _match_row(self, row: FindingRow, entries: Int64Array) -> frozenset[DamageFacts]:
        script, stamps = row.facts.script, _list_stamps(row.facts)
        facts_by_digest: defaultdict[int, set[DamageFacts]] = defaultdict(set)
        for _, digest, stamp, index in entries.tolist():
            # The preflight check expects zeros in each block that it has not written yet.
            is_same_write = script or stamp in stamps or stamps == [ZEROS]
            if is_same_write and self.facts[index].covers_copies(row.facts):
                facts_by_digest[digest].add(self.facts[index])
        if script is None:
            return frozenset(facts_by_digest[row.content])
        # A client may be served from any known copy, also from one that no read-back has reached.
        for digests in script.copy_digests, script.reply_digests:
            found = [facts_by_digest[digest & _DIGEST_MASK] for digest in digests]
            if found and all(found):
                return frozenset().union(*found)
        return frozenset()


def inherit_actions(facts: FindingFacts, matches: Collection[DamageFacts]) -> FindingFacts:
    """`matches` is an item of `DamageManifest.match_rows`."""
    actions = {name for item in matches for name in item.actions}
    unproven = set(facts.unproven_actions).union(*(item.unproven_actions for item in matches))
    return structs.replace(
        facts, inherited_actions=tuple(sorted(actions)), unproven_actions=tuple(sorted(unproven))
    )


class _Observation(NamedTuple):
    damage: DamageFacts
    stage: AuditStage
    kind: FindingKind
    servers: tuple[str, ...]
    is_script: bool

    def is_masking(self) -> bool:
        return self.kind in _MASKING_KINDS and not (self.is_script or self.damage.is_reply)


class ManifestBuilder:
    """Derives the next manifest from the rows of one run or verification."""

    def __init__(self, layout: Layout, continuation_index: int) -> None:
        self._probe_file_index = layout.file_count
        self._continuation_index = continuation_index
        self._observations: dict[_Observation, int] = {}  # with their `_FACTS_INDEX`
        self._entries = array("q")  # in the order of their reports
        self._facts_by_script: defaultdict[int, set[DamageFacts]] = defaultdict(set)

    def add_table(self, table: FindingTable) -> None:
        """Call it for each recorded table, in the order of its shard."""
        observations = list(map(self._create_observation, table.facts))
        is_used = np.array([item is not None for item in observations], np.bool_)
        for row in np.flatnonzero(is_used[table.facts_indexes]).tolist():
            observation, facts = observations[table.facts_indexes[row]], table.get_facts(row)
            assert observation is not None
            subject = table.addresses.item(row)
            if facts.script and facts.source == "audit":
                self._facts_by_script[subject].add(observation.damage)
            elif len(self._entries) < _MAX_ENTRY_COUNT * len(_COLUMNS):
                index = self._observations.setdefault(observation, len(self._observations))
                for digest, stamp in _iterate_keys(facts, table.contents.item(row)):
                    self._entries.extend((subject, digest, stamp, index))

    def build_manifest(
        self, previous: DamageManifest, script_digests: Mapping[int, set[int]], stage: AuditStage
    ) -> DamageManifest:
        """`stage` is the last one that has compared all copies, apart from the probe file's.

        `script_digests` are those of the wrong copies that it found, by the script's address.
        """
        observations = list(self._observations)
        entries = _drop_healed_entries(
            np.array(self._entries, np.int64).reshape(-1, len(_COLUMNS)), observations
        )
        indexes = entries[:, _FACTS_INDEX]
        stages = np.array([item.stage for item in observations], np.int64)[indexes]
        is_reply = np.array([item.damage.is_reply for item in observations], np.bool_)[indexes]
        # The last comparison repeats neither the read-back nor the probe file's audit.
        is_current = (stages >= stage) | is_reply | self._select_probe_file(entries)

        facts = [item.damage for item in observations] + previous.facts
        earlier = previous.get_entries().copy()
        earlier[:, _FACTS_INDEX] += len(observations)
        earlier = np.concatenate((earlier, entries[~is_current]))
        is_kept = _select_masked(earlier, facts, entries[stages >= stage], observations)
        if stage < AuditStage.LAST_COMPARISON:  # the probe file's audit follows
            is_kept |= self._select_probe_file(earlier)

        numbers: dict[DamageFacts, int] = {}
        entries = np.concatenate((entries[is_current], earlier[is_kept]))
        has_action = np.array([bool(i.actions or i.unproven_actions) for i in facts], np.bool_)
        entries = entries[has_action[entries[:, _FACTS_INDEX]]]
        used, inverse = np.unique(entries[:, _FACTS_INDEX], return_inverse=True)
        renumbered = [numbers.setdefault(facts[index], len(numbers)) for index in used.tolist()]
        entries[:, _FACTS_INDEX] = np.array(renumbered, np.int64)[inverse]
        scripts = [
            (subject, digest & _DIGEST_MASK, _NO_STAMP, numbers.setdefault(item, len(numbers)))
            for subject, digests in script_digests.items()
            for item in self._facts_by_script.get(subject, ())
            for digest in digests
        ]
        entries = np.concatenate((entries, np.array(scripts, np.int64).reshape(-1, len(_COLUMNS))))
        return DamageManifest(list(numbers), np.unique(entries, axis=0).T.ravel())

    def _select_probe_file(self, entries: Int64Array) -> BoolArray:
        is_selected: BoolArray = entries[:, _SUBJECT] >> FILE_SHIFT == self._probe_file_index
        return is_selected

    def _create_observation(self, facts: FindingFacts) -> _Observation | None:
        """Return None for a row that cannot affect the manifest."""
        is_heal = facts.kind == FindingKind.LATE_HEAL
        # A script's wrong copy is reported only once.
        first_stage = AuditStage.LOAD if facts.script else AuditStage.FINAL_AUDIT
        is_own = facts.continuation_index == self._continuation_index
        if not is_own or facts.source == "read" or facts.audit_stage < first_stage:
            return None
        actions = tuple(sorted({*(facts.actions or ()), *facts.inherited_actions}))
        if not (actions or facts.unproven_actions or is_heal or facts.kind in _MASKING_KINDS):
            return None
        copies = (0, ()) if facts.script else (len(facts.servers), facts.correct_servers)
        damage = DamageFacts(actions, facts.unproven_actions, facts.source != "audit", *copies)
        return _Observation(
            damage, facts.audit_stage, facts.kind, facts.servers, facts.script is not None
        )


def _list_stamps(facts: FindingFacts) -> list[int]:
    """The route probes' stamp is legal in the whole probe file, so it identifies no write."""
    stamps = [make_stamp(item.writer, item.sequence) for item in facts.expected_stamps]
    return [stamp for stamp in stamps if stamp != ROUTE_PROBE_STAMP] or [_NO_STAMP]


def _iterate_keys(facts: FindingFacts, content: int) -> Iterator[tuple[int, int]]:
    """Yield the digest and the stamp of each entry of a row."""
    if facts.script:
        return ((digest & _DIGEST_MASK, _NO_STAMP) for digest in facts.script.reply_digests)
    return ((content, stamp) for stamp in _list_stamps(facts))


def _drop_healed_entries(entries: Int64Array, observations: list[_Observation]) -> Int64Array:
    """Drop each `late_heal`, and the entries with its subject and digest that precede it."""
    is_heal = np.array([item.kind == FindingKind.LATE_HEAL for item in observations], np.bool_)
    heal_rows = np.flatnonzero(is_heal[entries[:, _FACTS_INDEX]])
    if not len(heal_rows):
        return entries
    _, groups = np.unique(entries[:, [_SUBJECT, _DIGEST]], axis=0, return_inverse=True)
    last_heal_rows = np.full(len(entries), -1)
    np.maximum.at(last_heal_rows, groups[heal_rows], heal_rows)
    remaining: Int64Array = entries[np.arange(len(entries)) > last_heal_rows[groups]]
    return remaining


def _select_masked(
    earlier: Int64Array,
    facts: list[DamageFacts],
    current: Int64Array,
    observations: list[_Observation],
) -> BoolArray:
    """Mark the `earlier` entries whose wrong copies were missing or unreadable in `current`."""
    is_masking = np.array([item.is_masking() for item in observations], np.bool_)
    current = current[is_masking[current[:, _FACTS_INDEX]]]
    current = current[np.isin(current[:, _SUBJECT], earlier[:, _SUBJECT])]
    masks: defaultdict[int, list[tuple[str, ...]]] = defaultdict(list)
    for subject, index in current[:, [_SUBJECT, _FACTS_INDEX]].tolist():
        masks[subject].append(observations[index].servers)
    is_masked = np.isin(earlier[:, _SUBJECT], current[:, _SUBJECT])
    is_masked[is_masked] = [
        any(not item or set(item).difference(facts[index].correct_servers) for item in masks[key])
        for key, index in earlier[is_masked][:, [_SUBJECT, _FACTS_INDEX]].tolist()
    ]
    return is_masked
