"""Tracks stored damage across runs and verifications, for the waivers that name an action.

A continuation's timeline lacks the earlier faults. That of a verification has them, but they
explain only the damage that every audit since has found.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from stamphunt.findings.pair_set import PairSet
from stamphunt.findings.table import FindingFacts, FindingRow, FindingTable
from stamphunt.model.arrays import BoolArray
from stamphunt.model.content import ZEROS, split_stamp
from stamphunt.model.findings import FILE_KINDS, FindingGroup, FindingKind, Stamp
from stamphunt.model.layout import Layout, make_address
from stamphunt.model.scenario import Waiver
from stamphunt.targets.control_protocol import ROUTE_PROBE_STAMP

_UNWRITTEN_STAMPS = {Stamp(*split_stamp(ZEROS))}
# Legal in every block of the probe file, so it does not identify the block's last write.
_ROUTE_PROBE_STAMPS = {Stamp(*split_stamp(ROUTE_PROBE_STAMP))}
# One such finding can stand for many blocks that were not compared.
_MASKING_KINDS = (*FILE_KINDS, FindingKind.MISSING_REPLICA, FindingKind.UNREADABLE_BLOCK)


class _Damage(NamedTuple):
    actions: tuple[str, ...]
    servers: tuple[str, ...]  # the replicas that were wrong
    expected_stamps: tuple[Stamp, ...]
    # A read of a scripted file, which may have begun after the first wrong byte and its stamp.
    is_partial: bool
    audited_offsets: list[int]  # where the audits after a partial read found the script wrong

    def includes(self, finding: FindingFacts, ignores_stamps: bool) -> bool:
        """Equal content on another replica, or after another write, is new damage.

        The preflight check expects zeros in each block that it has not written yet.
        """
        stamps = set(finding.expected_stamps)
        is_rewritten = (stamps - _ROUTE_PROBE_STAMPS).isdisjoint(self.expected_stamps)
        offsets, script = self.audited_offsets, finding.script
        is_extended = bool(offsets and script and script.offset < min(offsets))
        is_rewritten &= (is_extended or not self.is_partial) and not ignores_stamps
        if is_rewritten and (self.expected_stamps or stamps) and stamps != _UNWRITTEN_STAMPS:
            return False
        return set(finding.servers).issubset(self.servers)


class _AuditedDamage(NamedTuple):
    """Where an audit found a scripted file wrong, and under which conditions."""

    offset: int
    length: int
    servers: set[str]
    event_ids: set[str]

    def is_comparable(self, other: "_AuditedDamage") -> bool:
        """A reported copy is not reported again if another fault or a repair changes it."""
        return other.servers == self.servers and other.event_ids <= self.event_ids

    def is_exceeded_by(self, other: "_AuditedDamage") -> bool:
        is_longer = other.offset == self.offset and other.length > self.length
        return other.offset < self.offset or is_longer


class ScriptDamage(Struct):
    """The wrong copies of scripted files that the last complete audit found."""

    copy_digests: set[int] | None = None  # None without such an audit, or if it is outdated

    def lacks_copy(self, finding: FindingFacts) -> bool:
        """Return whether an audit's `finding` has a wrong copy that is certainly new."""
        known, script = self.copy_digests, finding.script
        return known is not None and script is not None and not known >= {*script.copy_digests}

    def defers_to_audit(self, finding: FindingFacts) -> bool:
        """Return whether `finding` is a read-back of wrong copies that the audit checks by digest.

        The store may serve any of them, whereas the journal has the stamps of only one.
        """
        if finding.script is None or finding.source != "read_back" or self.copy_digests is None:
            return False
        return bool(finding.script.copy_digests and finding.servers)

    def is_outdated_by(self, finding: FindingFacts) -> bool:
        """A run's `finding` may be waived, and concern copies that `copy_digests` lacks."""
        is_reply = finding.script is not None and finding.source != "audit"
        return self.lacks_copy(finding) or (is_reply and self.copy_digests is not None)


class RemainingDamage(Struct):
    """What a complete verification still found of the damage from before `continuation_index`."""

    continuation_index: int = 0
    contents_by_address: dict[int, set[int]] = {}
    addresses_by_server: dict[str, set[int]] = {}
    # By address: the `continuation_index` of the last run whose last comparison found it repaired.
    repair_indexes: dict[int, int] = {}

    def select_servers(self, row: FindingRow) -> tuple[str, ...]:
        """Return the wrong replicas of `row` that the verification found wrong too."""
        known = self.addresses_by_server
        return tuple(key for key in row.facts.servers if row.address in known.get(key, ()))


class InheritedDamage:
    def __init__(self, waivers: Iterable[Waiver], continuation_index: int) -> None:
        self._actions: set[str] = {waiver.action for waiver in waivers if waiver.action}
        self._continuation_index = continuation_index
        self.remaining = RemainingDamage()  # set it before `add_table` and `add_known_damage`
        self.script_damage = ScriptDamage()  # from before this run or verification
        # By address and content.
        self._damage: defaultdict[tuple[int, int], list[_Damage]] = defaultdict(list)
        self._known_pairs = PairSet()
        self._end_index = 0  # follows the `continuation_index` of the last known finding
        # The wrong replicas of the findings that were journaled after `remaining`.
        self._recent_servers_by_address: dict[int, set[str]] = {}
        self._audited_damage: dict[int, list[_AuditedDamage]] = {}  # of this run, by address

    @property
    def has_damage(self) -> bool:
        """Whether `list_actions` can return any."""
        return bool(self._damage)

    def add_script_rows(self, table: FindingTable) -> None:
        """Call it for each journaled table. Only the audits of this run's scripts are retained."""
        for row in table.iterate_rows() if any(item.script for item in table.facts) else ():
            is_own = row.facts.continuation_index == self._continuation_index
            if is_own and (damage := _describe_audited_damage(row.facts)):
                self._audited_damage.setdefault(row.address, []).append(damage)

    def _exceeds_audited_damage(self, row: FindingRow) -> bool:
        if (damage := _describe_audited_damage(row.facts)) is None:
            return False
        known = [i for i in self._audited_damage.get(row.address, ()) if i.is_comparable(damage)]
        return bool(known) and all(item.is_exceeded_by(damage) for item in known)

    def add_table(self, table: FindingTable, is_imported: bool = False) -> None:
        """Call it for each journaled table, in the order of its shard.

        With `is_imported`, the damage precedes the run of its `continuation_index`.
        """
        indexes = (item.continuation_index or 0 for item in table.facts)
        if self._actions and (is_imported or min(indexes, default=0) < self._continuation_index):
            for row in table.iterate_rows():
                self._add_row(row, is_imported)

    def _add_row(self, row: FindingRow, is_imported: bool) -> None:
        facts, key = row.facts, (row.address, row.content)
        index, servers = facts.continuation_index or 0, facts.servers
        if index <= self.remaining.repair_indexes.get(row.address, -1):
            return
        if index < self.remaining.continuation_index:
            if row.address not in self.remaining.contents_by_address:
                return  # it has been repaired
            servers = self.remaining.select_servers(row)
        if facts.kind == FindingKind.LATE_HEAL:
            self._damage[key] = [i for i in self._damage[key] if not {*i.servers} <= {*servers}]
        elif _is_stored(facts):
            actions = tuple(filter(facts.check_action, self._actions))
            if is_imported:  # the verification has read the whole file
                self._damage[key] = [item for item in self._damage[key] if not item.is_partial]
            is_partial = facts.script is not None and facts.source == "read" and not is_imported
            if audited := _describe_audited_damage(facts):
                for item in (item for item in self._damage[key] if item.is_partial):
                    item.audited_offsets.append(audited.offset)
            damage = _Damage(actions, servers, facts.expected_stamps, is_partial, [])
            self._damage[key].append(damage)

    def list_actions(self, row: FindingRow) -> list[str]:
        """Return the actions that caused the stored damage which `row` shows again."""
        if self.script_damage.lacks_copy(row.facts):
            return []
        earlier = self._damage.get((row.address, row.content), [])
        ignores_stamps = self.script_damage.defers_to_audit(row.facts)
        matching = (item for item in earlier if item.includes(row.facts, ignores_stamps))
        return sorted({name for item in matching for name in item.actions})

    def add_known_damage(self, table: FindingTable) -> None:
        """In a verification, call it for each journaled table."""
        remaining, is_known = self.remaining, []
        for facts, address, _ in table.iterate_rows():
            index = facts.continuation_index or 0
            self._end_index = max(self._end_index, index + 1)
            is_repaired = index <= remaining.repair_indexes.get(address, -1)
            is_recent = index >= remaining.continuation_index
            if is_recent and not is_repaired:
                self._recent_servers_by_address.setdefault(address, set()).update(facts.servers)
            is_known.append(
                not is_repaired and (is_recent or address in remaining.contents_by_address)
            )
        self._known_pairs.add(table.addresses[is_known], table.contents[is_known])

    def select_known(self, table: FindingTable) -> BoolArray:
        """Mark the damage that was reported before, and that no verification found repaired."""
        is_journaled = self._known_pairs.select_present(table.addresses, table.contents)
        return np.array(list(map(self._is_known, table.iterate_rows(), is_journaled)), np.bool_)

    def _is_known(self, row: FindingRow, is_journaled: bool) -> bool:
        if self.script_damage.lacks_copy(row.facts):
            return False
        if self.script_damage.copy_digests is None and self._exceeds_audited_damage(row):
            return False
        remaining = self.remaining
        is_current = self._end_index <= remaining.continuation_index
        is_repaired = row.address not in remaining.contents_by_address
        if is_current and (is_repaired or remaining.select_servers(row) != row.facts.servers):
            return False
        return is_journaled or row.content in remaining.contents_by_address.get(row.address, ())

    def compute_remaining(self, rows: Iterable[FindingRow]) -> RemainingDamage:
        """`rows` are those of a complete verification."""
        remaining = RemainingDamage(self._end_index, repair_indexes=self.remaining.repair_indexes)
        for row in rows:
            if any(map(row.facts.check_action, self._actions)):
                remaining.contents_by_address.setdefault(row.address, set()).add(row.content)
                for server in row.facts.servers:
                    remaining.addresses_by_server.setdefault(server, set()).add(row.address)
            else:
                self._retain_damage(row, remaining)
        return remaining

    def _retain_damage(self, row: FindingRow, remaining: RemainingDamage) -> None:
        """Add the known damage that `row` may hide, as a missing replica does, to `remaining`."""
        previous, recent, address = self.remaining, self._recent_servers_by_address, row.address
        if address not in recent and address not in previous.contents_by_address:
            return
        contents = previous.contents_by_address.get(address, ())
        remaining.contents_by_address.setdefault(address, set()).update(contents)
        for server in row.facts.servers:
            was_wrong = address in previous.addresses_by_server.get(server, ())
            if was_wrong or server in recent.get(address, ()):
                remaining.addresses_by_server.setdefault(server, set()).add(address)


class ComparableDamage:
    """The damaged blocks that a comparison of all replicas reports, unless they are repaired."""

    def __init__(self, layout: Layout) -> None:
        self._end_address = make_address(layout.file_count, 0)  # the probe file has its own audit
        self._stored_addresses = [np.zeros(0, np.int64)]
        self._other_addresses = [np.zeros(0, np.int64)]  # with a finding that names no replica
        self._kinds: set[FindingKind] = set()

    def add_table(self, table: FindingTable) -> None:
        for is_stored, rows in table.group_rows(lambda item: bool(item.servers)).items():
            parts = self._stored_addresses if is_stored else self._other_addresses
            parts.append(table.addresses[rows])
        self._kinds.update(item.kind for item in table.facts if item.script is None)

    def list_addresses(self, groups: Iterable[FindingGroup]) -> set[int]:
        """`groups` are the ledger's, which lack the findings that a `late_heal` has replaced."""
        if self._kinds.intersection(_MASKING_KINDS, (group.kind for group in groups)):
            return set()
        stored, other = map(np.concatenate, (self._stored_addresses, self._other_addresses))
        addresses = np.setdiff1d(stored, other)
        return set(addresses[addresses < self._end_address].tolist())


def _describe_audited_damage(facts: FindingFacts) -> _AuditedDamage | None:
    if (script := facts.script) is None or facts.source != "audit":
        return None
    return _AuditedDamage(script.offset, script.length, set(facts.servers), set(script.event_ids))


def _is_stored(facts: FindingFacts) -> bool:
    is_on_replica = bool(facts.servers) and facts.kind != FindingKind.STALE_READ
    return facts.source != "read" or is_on_replica
