"""Which findings of a continuation show damage that an earlier run's fault caused."""

import pytest
from msgspec import structs

from stamphunt.findings.inherited_damage import InheritedDamage, RemainingDamage
from stamphunt.findings.table import FindingTable
from stamphunt.model.findings import FindingKind, ReplicaEvidence, ScriptEvidence, Stamp
from stamphunt.model.scenario import Waiver
from stamphunt.targets.control_protocol import PROBE_WRITER
from tests.findings.test_ledger import make_finding

WAIVERS = [Waiver(kind=FindingKind.LOST_WRITE, reason="known", action="kill")]
FINDING = make_finding(7, FindingKind.REPLICA_MISMATCH)
EARLIER = structs.replace(FINDING, continuation_index=0, inherited_actions=["kill"])
SCRIPT = ScriptEvidence(offset=0, length=1, synced_step=1, steps=[])


def create_table(*findings):
    return FindingTable.from_findings(findings)


def create_row(finding):
    return next(create_table(finding).iterate_rows())


def get_statement(damage, finding):
    is_known = damage.select_known(create_table(finding)).item()
    return is_known, damage.list_actions(create_row(finding))


def set_wrong_servers(finding, names):
    replicas = [ReplicaEvidence(server=name, state="wrong") for name in names]
    return structs.replace(finding, replicas=replicas)


def list_actions(earlier_findings, finding):
    damage = InheritedDamage(WAIVERS, 1)
    for earlier in earlier_findings:
        damage.add_table(create_table(earlier))
    return damage.list_actions(create_row(finding))


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, ["kill"]),
        ({"kind": FindingKind.STALE_READ, "source": "read", "replicas": []}, ["kill"]),
        ({"address": 8}, []),
        ({"content": 9}, []),
        ({"expected_stamps": [Stamp(99, 1)]}, []),
        ({"replicas": [ReplicaEvidence(server="server-1", state="wrong")]}, []),
    ],
)
def test_only_the_same_damage_inherits_an_action(changes, expected):
    assert list_actions([EARLIER], structs.replace(FINDING, **changes)) == expected


@pytest.mark.parametrize(
    "earlier_findings",
    [
        [structs.replace(EARLIER, inherited_actions=[])],
        [structs.replace(EARLIER, continuation_index=1)],
        [structs.replace(EARLIER, kind=FindingKind.STALE_READ, source="read")],
        [EARLIER, structs.replace(EARLIER, kind=FindingKind.LATE_HEAL)],
    ],
    ids=["other_cause", "same_run", "not_stored", "healed"],
)
def test_only_remaining_damage_of_an_earlier_fault_is_inherited(earlier_findings):
    assert list_actions(earlier_findings, FINDING) == []


@pytest.mark.parametrize(("sequence", "expected"), [(1, ["kill"]), (2, [])])
def test_rewritten_probe_block_inherits_no_action(sequence, expected):
    earlier, later = (
        structs.replace(item, expected_stamps=[Stamp(PROBE_WRITER, 0), Stamp(PROBE_WRITER, number)])
        for item, number in [(EARLIER, 1), (FINDING, sequence)]
    )
    assert list_actions([earlier], later) == expected


@pytest.mark.parametrize(("servers", "is_known"), [("a", True), ("b", False), ("ab", False)])
def test_verified_repair_of_one_replica_ends_its_waiver(servers, is_known):
    earlier, later = set_wrong_servers(EARLIER, "ab"), set_wrong_servers(FINDING, servers)
    first, second = InheritedDamage(WAIVERS, 0), InheritedDamage(WAIVERS, 1)
    first.add_known_damage(create_table(earlier))
    second.remaining = first.compute_remaining([create_row(set_wrong_servers(EARLIER, "a"))])
    second.add_table(create_table(earlier))
    second.add_known_damage(create_table(earlier))
    assert get_statement(second, later) == (is_known, ["kill"] * is_known)


@pytest.mark.parametrize(
    ("missing_servers", "is_known"),
    [(["a"], True), (["a", "ab"], True), (["b"], False), (["", "a"], False), (["b", "a"], False)],
)
def test_missing_replica_neither_ends_nor_restores_a_waiver(missing_servers, is_known):
    """`missing_servers` has one entry for each verification."""

    def load_damage(remaining):
        damage, earlier = InheritedDamage(WAIVERS, 1), set_wrong_servers(EARLIER, "a")
        damage.remaining = remaining
        damage.add_table(create_table(earlier))
        damage.add_known_damage(create_table(earlier))
        return damage

    damage = load_damage(RemainingDamage())
    missing = structs.replace(FINDING, kind=FindingKind.MISSING_REPLICA, content=9)
    for servers in missing_servers:
        findings = [set_wrong_servers(missing, servers)] if servers else []
        damage = load_damage(damage.compute_remaining(map(create_row, findings)))
    later = set_wrong_servers(FINDING, "a")
    assert get_statement(damage, later) == (is_known, ["kill"] * is_known)


def test_scripted_file_inherits_an_action_at_another_offset():
    earlier, later = (
        structs.replace(item, script=SCRIPT, expected_stamps=[Stamp(8000001, step)])
        for item, step in [(EARLIER, 9), (FINDING, 2)]
    )
    earlier.source = "read"
    assert list_actions([earlier], later) == ["kill"]
    damage = InheritedDamage(WAIVERS, 1)
    damage.add_table(create_table(earlier))
    damage.add_table(create_table(structs.replace(earlier, continuation_index=1)), is_imported=True)
    assert damage.list_actions(create_row(later)) == []
    later.replicas = [ReplicaEvidence(server="server-1", state="wrong")]
    assert list_actions([earlier], later) == []
