"""Tracks stored damage across runs and verifications, for the waivers that name an action.

A continuation's timeline lacks the earlier faults. That of a verification has them, but they
explain only the damage that every audit since has found.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from stamphunt.findings.ledger import BriefFindings, summarize_finding
from stamphunt.findings.pair_set import PairSet
from stamphunt.findings.waivers import check_action
from stamphunt.model.content import ZEROS, split_stamp
from stamphunt.model.findings import FILE_KINDS, Finding, FindingKind, Stamp
from stamphunt.model.layout import Layout, make_address
from stamphunt.model.scenario import Waiver
from stamphunt.targets.control_protocol import ROUTE_PROBE_STAMP

_UNWRITTEN_STAMPS = {Stamp(*split_stamp(ZEROS))}
# Legal in every block of the probe file, so it does not identify the block's last write.
_ROUTE_PROBE_STAMPS = {Stamp(*split_stamp(ROUTE_PROBE_STAMP))}
# One such finding can stand for many blocks that were not compared.
_MASKING_KINDS = (*FILE_KINDS, FindingKind.MISSING_REPLICA, FindingKind.UNREADABLE_BLOCK)


class _Damage(NamedTuple):
    actions: set[str]
    servers: set[str]  # the replicas that were wrong
    expected_stamps: set[Stamp]
    # A read of a scripted file, which may have begun after the first wrong byte and its stamp.
    is_partial: bool
    audited_offsets: list[int]  # where the audits after a partial read found the script wrong

    def includes(self, finding: Finding, ignores_stamps: bool) -> bool:
        """Equal content on another replica, or after another write, is new damage.

        The preflight check expects zeros in each block that it has not written yet.
        """
        stamps = set(finding.expected_stamps)
        is_rewritten = self.expected_stamps.isdisjoint(stamps - _ROUTE_PROBE_STAMPS)
        offsets, script = self.audited_offsets, finding.script
        is_extended = bool(offsets and script and script.offset < min(offsets))
        is_rewritten &= (is_extended or not self.is_partial) and not ignores_stamps
        if is_rewritten and (self.expected_stamps or stamps) and stamps != _UNWRITTEN_STAMPS:
            return False
        return self.servers.issuperset(finding.list_wrong_servers())


class _AuditedDamage(NamedTuple):
    """Where an audit found a scripted file wrong, and under which conditions."""

    offset: int
    length: int
    servers: set[str]
    event_ids: set[str]

    def is_exceeded_by(self, other: "_AuditedDamage") -> bool:
        """A reported copy is not reported again if another fault or a repair changes it."""
        is_comparable = other.servers == self.servers and other.event_ids <= self.event_ids
        is_longer = other.offset == self.offset and other.length > self.length
        return is_comparable and (other.offset < self.offset or is_longer)


class ScriptDamage(Struct):
    """The wrong copies of scripted files that the last complete audit found."""

    copy_digests: set[int] | None = None  # None without such an audit, or if it is outdated

    def lacks_copy(self, finding: Finding) -> bool:
        """Return whether an audit's `finding` has a wrong copy that is certainly new."""
        known, script = self.copy_digests, finding.script
        return known is not None and script is not None and not known >= {*script.copy_digests}

    def defers_to_audit(self, finding: Finding) -> bool:
        """Return whether `finding` is a read-back of wrong copies that the audit checks by digest.

        The store may serve any of them, whereas the journal has the stamps of only one.
        """
        if finding.script is None or finding.source != "read_back" or self.copy_digests is None:
            return False
        return bool(finding.script.copy_digests and finding.list_wrong_servers())

    def is_outdated_by(self, finding: Finding) -> bool:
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

    def select_servers(self, finding: Finding) -> set[str]:
        """Return the wrong replicas of `finding` that the verification found wrong too."""
        servers = finding.list_wrong_servers()
        return {key for key in servers if finding.address in self.addresses_by_server.get(key, ())}


class InheritedDamage:
    def __init__(self, waivers: Iterable[Waiver], continuation_index: int) -> None:
        self._actions: set[str] = {waiver.action for waiver in waivers if waiver.action}
        self._continuation_index = continuation_index
        self.remaining = RemainingDamage()  # set it before `add_finding` and `add_known_damage`
        self.script_damage = ScriptDamage()  # from before this run or verification
        # By address and content.
        self._damage: defaultdict[tuple[int, int], list[_Damage]] = defaultdict(list)
        self._earlier_pairs: set[tuple[int, int]] = set()  # that this run has not journaled
        self._known_pairs = PairSet()
        self._end_index = 0  # follows the `continuation_index` of the last known finding
        # The wrong replicas of the detailed findings that were journaled after `remaining`.
        self._recent_servers_by_address: dict[int, set[str]] = {}
        self._audited_damage: dict[str, list[_AuditedDamage]] = {}  # of this run, by file
        self._read_script_pairs: set[tuple[int, int]] = set()  # that this run's reads reported

    def add_script_finding(self, finding: Finding) -> None:
        """Call it for each journaled finding. Only those of this run's scripts are retained."""
        if finding.script is None or finding.continuation_index != self._continuation_index:
            return
        if damage := _describe_audited_damage(finding):
            self._audited_damage.setdefault(finding.file, []).append(damage)
        elif finding.source == "read":
            self._read_script_pairs.add((finding.address, finding.content))

    def _exceeds_audited_damage(self, finding: Finding) -> bool:
        damage, known = _describe_audited_damage(finding), self._audited_damage.get(finding.file)
        return bool(damage and known and all(item.is_exceeded_by(damage) for item in known))

    def add_finding(self, finding: Finding, is_imported: bool = False) -> None:
        """Call it for each journaled finding, in the order of its shard.

        With `is_imported`, the damage precedes the run of `finding.continuation_index`.
        """
        if not self._actions:
            return
        index = finding.continuation_index or 0
        key, servers = (finding.address, finding.content), set(finding.list_wrong_servers())
        is_repaired = index <= self.remaining.repair_indexes.get(finding.address, -1)
        if index >= self.remaining.continuation_index and not is_repaired:
            self._recent_servers_by_address.setdefault(finding.address, set()).update(servers)
        if index >= self._continuation_index and not is_imported:
            return
        self._earlier_pairs.add(key)
        if is_repaired:
            return
        if index < self.remaining.continuation_index:
            if finding.address not in self.remaining.contents_by_address:
                return  # it has been repaired
            servers = self.remaining.select_servers(finding)
        if finding.kind == FindingKind.LATE_HEAL:
            self._damage[key] = [item for item in self._damage[key] if not item.servers <= servers]
        elif _is_stored(finding):
            actions = {action for action in self._actions if check_action(action, finding)}
            if is_imported:  # the verification has read the whole file
                self._damage[key] = [item for item in self._damage[key] if not item.is_partial]
            is_partial = finding.script is not None and finding.source == "read" and not is_imported
            stamps = set(finding.expected_stamps)
            if audited := _describe_audited_damage(finding):
                for item in (item for item in self._damage[key] if item.is_partial):
                    item.audited_offsets.append(audited.offset)
            self._damage[key].append(_Damage(actions, servers, stamps, is_partial, []))

    def list_actions(self, finding: Finding) -> list[str]:
        """Return the actions that caused the stored damage which `finding` shows again."""
        if self.script_damage.lacks_copy(finding):
            return []
        earlier = self._damage.get((finding.address, finding.content), [])
        ignores_stamps = self.script_damage.defers_to_audit(finding)
        matching = (item for item in earlier if item.includes(finding, ignores_stamps))
        return sorted({name for item in matching for name in item.actions})

    def admit_duplicate(self, finding: Finding, is_imported: bool = False) -> bool:
        """Return True, once, for new stored damage that equals a finding of an earlier run.

        Also admit a verification's finding that replaces the damage of a partial read, and an
        audit's finding that follows such a read or has a larger range than the earlier ones.
        """
        key = finding.address, finding.content
        follows_read = finding.source == "audit" and key in self._read_script_pairs
        if follows_read or self._exceeds_audited_damage(finding):
            return True
        if is_imported and any(item.is_partial for item in self._damage.get(key, ())):
            return True
        if finding.inherited_actions or key not in self._earlier_pairs or not _is_stored(finding):
            return False
        self._earlier_pairs.remove(key)
        return True

    def add_known_damage(self, brief: BriefFindings) -> None:
        """In a verification, call it for all journaled findings."""
        index = brief.continuation_index or 0
        self._end_index = max(self._end_index, index + (not brief.is_duplicate))
        if index < self.remaining.continuation_index:
            addresses = np.fromiter(self.remaining.contents_by_address, np.int64)
            brief = brief.select_entries(np.isin(brief.addresses, addresses))
        if repairs := self.remaining.repair_indexes:
            is_kept = [repairs.get(address, -1) < index for address in brief.addresses.tolist()]
            brief = brief.select_entries(np.array(is_kept, np.bool_))
        self._known_pairs.add(brief.addresses, brief.contents)

    def is_known(self, finding: Finding) -> bool:
        """Return whether the damage was reported before, and no verification found it repaired."""
        if self.script_damage.lacks_copy(finding):
            return False
        if self.script_damage.copy_digests is None and self._exceeds_audited_damage(finding):
            return False
        brief, remaining = summarize_finding(finding), self.remaining
        is_current = self._end_index <= remaining.continuation_index
        is_repaired = finding.address not in remaining.contents_by_address
        if is_current and (is_repaired or remaining.select_servers(finding) != {*brief.servers}):
            return False
        contents = remaining.contents_by_address.get(finding.address, ())
        is_journaled = self._known_pairs.select_present(brief.addresses, brief.contents).any()
        return finding.content in contents or bool(is_journaled)

    def compute_remaining(
        self, findings: Iterable[Finding], counted_findings: Iterable[BriefFindings] = ()
    ) -> RemainingDamage:
        """`findings` and `counted_findings` are those of a complete verification."""
        remaining = RemainingDamage(self._end_index, repair_indexes=self.remaining.repair_indexes)
        for brief in counted_findings:
            self._retain_damage(brief, remaining)
        for finding in findings:
            if any(check_action(action, finding) for action in self._actions):
                address = finding.address
                remaining.contents_by_address.setdefault(address, set()).add(finding.content)
                for server in finding.list_wrong_servers():
                    remaining.addresses_by_server.setdefault(server, set()).add(address)
            else:
                self._retain_damage(summarize_finding(finding), remaining)
        return remaining

    def _retain_damage(self, brief: BriefFindings, remaining: RemainingDamage) -> None:
        """Add the known damage that `brief` may hide, as a missing replica does, to `remaining`."""
        previous, recent = self.remaining, self._recent_servers_by_address
        for address in brief.addresses.tolist():
            if address not in recent and address not in previous.contents_by_address:
                continue
            contents = previous.contents_by_address.get(address, ())
            remaining.contents_by_address.setdefault(address, set()).update(contents)
            for server in brief.servers:
                was_wrong = address in previous.addresses_by_server.get(server, ())
                if was_wrong or server in recent.get(address, ()):
                    remaining.addresses_by_server.setdefault(server, set()).add(address)


def list_comparable_damage(layout: Layout, findings: list[Finding]) -> set[int]:
    """Return the damaged blocks that a comparison of all replicas reports, unless repaired."""
    findings = [finding for finding in findings if finding.script is None]
    if any(finding.kind in _MASKING_KINDS for finding in findings):
        return set()
    end = make_address(layout.file_count, 0)  # the probe file has its own audit
    return {item.address for item in findings if item.address < end}.difference(
        item.address for item in findings if not item.list_wrong_servers()
    )


def _describe_audited_damage(finding: Finding) -> _AuditedDamage | None:
    if finding.script is None or finding.source != "audit":
        return None
    event_ids = {event.id for event in finding.faults}
    servers = set(finding.list_wrong_servers())
    return _AuditedDamage(finding.script.offset, finding.script.length, servers, event_ids)


def _is_stored(finding: Finding) -> bool:
    is_on_replica = bool(finding.list_wrong_servers()) and finding.kind != FindingKind.STALE_READ
    return finding.source != "read" or is_on_replica
