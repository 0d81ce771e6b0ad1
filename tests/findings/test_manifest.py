"""Which findings of a verification or a continuation show the damage of the last audit."""

import pytest
from msgspec import structs

from stamphunt.findings import manifest as manifest_module
from stamphunt.findings.manifest import DamageManifest, ManifestBuilder, inherit_actions
from stamphunt.findings.table import AuditStage, FindingTable
from stamphunt.model.findings import FindingKind, ReplicaEvidence, ScriptEvidence, Stamp
from stamphunt.model.layout import make_address
from stamphunt.model.scenario import Waiver
from stamphunt.targets.control_protocol import PROBE_WRITER
from stamphunt.transport.codec import ENCODER, create_decoder
from tests.findings.test_ledger import LAYOUT, make_finding

WAIVERS = [Waiver(kind=FindingKind.LOST_WRITE, reason="known", action="kill")]
LOAD, FINAL, LAST = AuditStage.LOAD, AuditStage.FINAL_AUDIT, AuditStage.LAST_COMPARISON
PROBE_ADDRESS = make_address(LAYOUT.file_count, 7)


def create_finding(wrong="a", correct="b", **changes):
    replicas = [ReplicaEvidence(server=name, state="wrong") for name in wrong]
    replicas += [ReplicaEvidence(server=name, state="correct") for name in correct]
    finding = make_finding(7, FindingKind.REPLICA_MISMATCH)
    return structs.replace(finding, replicas=replicas, **changes)


def create_script_finding(source, copy_digests=(), reply_digests=()):
    script = ScriptEvidence(offset=0, length=1, synced_step=1, steps=[])
    script.copy_digests, script.reply_digests = list(copy_digests), list(reply_digests)
    return create_finding(source=source, script=script)


def build_manifest(reports, previous=None, stage=LAST, copy_digests=(), **changes):
    """`reports` has the stage and the finding of each row, which a kill has caused."""
    builder = ManifestBuilder(LAYOUT, continuation_index=1)
    for report_stage, finding in reports:
        table = FindingTable.from_findings([finding])
        facts = {"audit_stage": report_stage, "continuation_index": 1, "actions": ("kill",)}
        table.facts = [structs.replace(table.facts[0], **facts | changes)]
        builder.add_table(table)
    manifest = builder.build_manifest(previous or DamageManifest(), {7: set(copy_digests)}, stage)
    return create_decoder(DamageManifest).decode(ENCODER.encode(manifest))


def check_kill(manifest, finding):
    table = FindingTable.from_findings([finding])
    return inherit_actions(table.facts[0], *manifest.match_rows(table)).check_action("kill")


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, True),
        ({"kind": FindingKind.STALE_READ, "source": "read", "wrong": ""}, True),
        ({"wrong": "c"}, True),
        ({"address": 8}, False),
        ({"content": 9}, False),
        ({"expected_stamps": [Stamp(99, 1)]}, False),
        ({"wrong": "b", "correct": "a"}, False),
        ({"wrong": "ac"}, False),
    ],
    ids=["same", "read", "moved", "block", "content", "rewritten", "other_copy", "further_copy"],
)
def test_only_the_same_damage_inherits_an_action(changes, expected):
    manifest = build_manifest([(LAST, create_finding())])
    assert check_kill(manifest, create_finding(**changes)) is expected


@pytest.mark.parametrize(
    ("reports", "changes"),
    [
        ([(LAST, create_finding())], {"actions": ("pause",)}),
        ([(LAST, create_finding())], {"continuation_index": 0}),
        ([(LAST, create_finding(source="read"))], {}),
        ([(LAST, create_finding(source="read_back"))], {}),
        ([(LAST, create_finding()), (LAST, create_finding(kind=FindingKind.LATE_HEAL))], {}),
        ([(LOAD, create_finding()), (FINAL, create_finding())], {}),
        ([(AuditStage.EARLIER_VERIFICATION, create_finding(kind="missing_replica"))], {}),
        ([(FINAL, create_finding(kind="missing_replica"))], {}),
    ],
    ids=["other_cause", "earlier_run", "read", "reply", "healed", "repaired", "imported", "copied"],
)
def test_only_remaining_damage_of_the_action_is_inherited(reports, changes):
    assert check_kill(build_manifest(reports, **changes), create_finding()) is False


def test_damage_that_returns_after_its_late_heal_is_inherited():
    findings = create_finding(), create_finding(kind=FindingKind.LATE_HEAL), create_finding()
    assert check_kill(build_manifest([(LAST, item) for item in findings]), create_finding())


def test_unproven_action_stays_unproven():
    manifest = build_manifest([(LAST, create_finding())], actions=(), unproven_actions=("kill",))
    assert check_kill(manifest, create_finding()) is None


@pytest.mark.parametrize(
    "finding",
    [create_finding(source="read_back"), create_finding(address=PROBE_ADDRESS)],
    ids=["read_back", "probe_file"],
)
def test_last_comparison_keeps_what_only_the_final_audit_reads(finding):
    first = build_manifest([(FINAL, finding)])
    assert check_kill(first, finding)
    assert check_kill(build_manifest([], first), finding) is False


def test_probe_file_keeps_its_entries_until_it_is_audited():
    findings = [create_finding(address=address) for address in (7, PROBE_ADDRESS)]
    manifest = build_manifest([], build_manifest([(LAST, item) for item in findings]), FINAL)
    assert [check_kill(manifest, item) for item in findings] == [False, True]


@pytest.mark.parametrize(("sequence", "expected"), [(1, True), (2, False)])
def test_rewritten_probe_block_inherits_no_action(sequence, expected):
    earlier, later = (
        create_finding(expected_stamps=[Stamp(PROBE_WRITER, 0), Stamp(PROBE_WRITER, number)])
        for number in (1, sequence)
    )
    assert check_kill(build_manifest([(LAST, earlier)]), later) is expected


@pytest.mark.parametrize(("wrong", "expected"), [("a", True), ("b", False), ("ab", False)])
def test_verified_repair_of_one_replica_ends_its_waiver(wrong, expected):
    first = build_manifest([(LAST, create_finding("ab", ""))])
    second = build_manifest([(LAST, create_finding("a", "b"))], first)
    assert check_kill(second, create_finding(wrong, "")) is expected


@pytest.mark.parametrize(
    ("missing_servers", "expected"),
    [(["a"], True), (["a", "ab"], True), (["b"], False), (["", "a"], False), (["b", "a"], False)],
)
def test_missing_replica_neither_ends_nor_restores_a_waiver(missing_servers, expected):
    """`missing_servers` has one entry for each verification."""
    manifest = build_manifest([(LAST, create_finding())])
    for servers in missing_servers:
        missing = create_finding(servers, "", kind=FindingKind.MISSING_REPLICA, content=9)
        manifest = build_manifest([(LAST, missing)] if servers else [], manifest, actions=())
    assert check_kill(manifest, create_finding()) is expected


@pytest.mark.parametrize("source", ["audit", "read"])
def test_further_damage_of_a_scripted_file_is_not_waived(source):
    """The first report has digest 1 if it is an audit's. The later audit finds digest 2."""
    digests = [1] * (source == "audit")
    manifest = build_manifest([(LOAD, create_script_finding(source, digests))], None, LAST, digests)
    assert check_kill(manifest, create_script_finding("audit", [2])) is False


@pytest.mark.parametrize(
    ("source", "copy_digests", "reply_digests", "expected"),
    [
        ("audit", [2, (1 << 64) - 1], [], True),
        ("audit", [1], [], False),
        ("audit", [2, 4], [], False),
        ("audit", [3], [], False),
        ("read_back", [], [3], True),
        ("read_back", [], [2], True),
        ("read_back", [2], [5], True),
        ("read_back", [], [5], False),
        ("read_back", [4], [5], False),
        ("read", [], [], False),
    ],
)
def test_script_inherits_only_for_the_answers_of_its_last_audit(
    source, copy_digests, reply_digests, expected
):
    """Copy 1 has been repaired since its report, and 3 is the digest of a read-back's reply."""
    reports = [
        (LOAD, create_script_finding("audit", [1])),
        (FINAL, create_script_finding("read_back", [], [3])),
    ]
    manifest = build_manifest(reports, copy_digests=[2, (1 << 64) - 1])
    finding = create_script_finding(source, copy_digests, reply_digests)
    assert check_kill(manifest, finding) is expected


def test_damage_beyond_the_size_limit_inherits_nothing(monkeypatch):
    monkeypatch.setattr(manifest_module, "_MAX_ENTRY_COUNT", 2)
    findings = [create_finding(address=address) for address in range(3)]
    manifest = build_manifest([(LAST, item) for item in findings])
    assert [check_kill(manifest, item) for item in findings] == [True, True, False]
