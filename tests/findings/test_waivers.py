"""Waivers and their limits."""

import tomllib
from types import SimpleNamespace

import pytest
from msgspec import structs

from stamphunt.audit.files.inspection import ScriptInspection
from stamphunt.audit.files.reporter import FileReporter
from stamphunt.findings.classification import refine_finding
from stamphunt.findings.ledger import FindingLedger
from stamphunt.findings.verdict import decide_verdict
from stamphunt.judge.files.entries import (
    FileAnswer,
    FileQuery,
    QueryKind,
    ScriptEntry,
    ScriptObservation,
    TimeSpan,
)
from stamphunt.judge.files.identity import ScriptId
from stamphunt.judge.files.observations import NO_FAULTS, judge_observations
from stamphunt.model.content import make_stamp
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.evidence import AuditEvidence, HistoryEvidence, RunEvidence
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.findings import Finding, FindingKind, Operation, ReplicaEvidence, Stamp
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.model.scenario import Waiver
from stamphunt.model.scenario_file import convert_scenario
from stamphunt.model.scripted_files import ScriptEvidence, StepRecord
from stamphunt.model.timing import OperationTiming
from stamphunt.targets.registry import load_adapter
from tests.support.finding_notes import decode_counted_finding
from tests.support.namespaces import REPOSITORY
from tests.support.nodes import create_spec
from tests.support.runs import Run, run_command

SPEC = create_spec([])
LOST = FindingKind.LOST_WRITE
WAIVERS = [Waiver(kind=LOST, action="power_loss", reason="known")]


def create_finding(block, action, healed_position):
    fault = FaultEvent(
        id="0",
        action=action,
        role="server",
        index=0,
        node="server-0",
        begin_seconds=1.0,
        heal_window_seconds=1.0,
        healed_position=healed_position,
    )
    return Finding(
        kind=LOST,
        file="f0",
        block=block,
        address=block,
        expected_stamps=[Stamp(2, 1)],
        found_bytes=b"",
        found_stamps=[],
        replicas=[],
        summary="",
        source="read",
        operations=[
            Operation(type="write", writer=2, sequence=1, begin=50, outcome="acknowledged")
        ],
        faults=[fault],
    )


def get_outcome(ledger):
    evidence = RunEvidence(
        run_id="1",
        command="verify",
        phase="done",
        finding_groups=ledger.get_groups(),
        history=HistoryEvidence(),
        audit=AuditEvidence(),
    )
    return decide_verdict(SPEC, evidence)[0]


@pytest.mark.parametrize(
    ("action", "healed_position", "expected"),
    [("power_loss", 60, "pass"), ("power_loss", 40, "fail"), ("kill", None, "fail")],
)
def test_waiver_covers_only_a_write_that_its_fault_reached(action, healed_position, expected):
    ledger = FindingLedger(SPEC.layout, WAIVERS)
    ledger.add_finding(create_finding(0, "power_loss", None))
    ledger.add_finding(create_finding(1, action, healed_position))
    assert (get_outcome(ledger), ledger.waived_count) == (expected, 1 + (expected == "pass"))


@pytest.mark.parametrize(
    ("stamp", "healed_position", "expected"),
    [(Stamp(2, 1), 40, "inconclusive"), (Stamp(2, 1), None, "pass"), (Stamp(0, 0), 40, "pass")],
)
def test_write_without_its_operations_cannot_be_attributed(stamp, healed_position, expected):
    finding = create_finding(0, "power_loss", healed_position)
    ledger = FindingLedger(SPEC.layout, WAIVERS)
    ledger.add_finding(
        structs.replace(finding, operations=[], position=90, expected_stamps=[stamp])
    )
    assert get_outcome(ledger) == expected


def test_stale_read_is_no_final_failure_while_a_waived_loss_can_replace_it():
    ledger, lost = FindingLedger(SPEC.layout, WAIVERS), create_finding(0, "power_loss", None)
    ledger.add_finding(structs.replace(lost, kind=FindingKind.STALE_READ, may_be_lost=True))
    assert (get_outcome(ledger), ledger.has_final_failure()) == ("fail", False)
    ledger.add_finding(lost)
    assert get_outcome(ledger) == "pass"
    ledger.add_finding(structs.replace(lost, kind=FindingKind.STALE_READ, address=1))
    assert ledger.has_final_failure()


def test_finding_that_format_2_only_counted_cannot_be_attributed():
    ledger = FindingLedger(SPEC.layout, WAIVERS)
    ledger.add_table(decode_counted_finding(LOST, "read", 0), {})
    assert get_outcome(ledger) == "inconclusive"


@pytest.mark.parametrize(
    ("wrong_indexes", "expected"),
    [([0], "pass"), ([1], "fail"), ([0, 1], "fail"), ([0, 1, 2], "pass")],
)
def test_waiver_covers_no_wrong_replica_that_its_fault_missed(wrong_indexes, expected):
    finding = create_finding(0, "power_loss", None)
    finding.replicas = [
        ReplicaEvidence(
            server=f"server-{index}", state="wrong" if index in wrong_indexes else "correct"
        )
        for index in range(3)
    ]
    ledger = FindingLedger(SPEC.layout, WAIVERS)
    ledger.add_finding(finding)
    assert get_outcome(ledger) == expected


@pytest.mark.parametrize(("begin_seconds", "expected"), [(2.5, "pass"), (3.5, "fail")])
def test_waiver_covers_no_script_that_began_after_its_fault_healed(begin_seconds, expected):
    finding = create_finding(0, "power_loss", None)
    finding.faults = [structs.replace(finding.faults[0], end_seconds=2.0)]
    finding.script = ScriptEvidence(offset=0, length=1, synced_step=1, steps=[])
    finding.operations, finding.script_begin_seconds, finding.seconds = [], begin_seconds, 60.0
    ledger = FindingLedger(SPEC.layout, WAIVERS)
    ledger.add_finding(finding)
    assert get_outcome(ledger) == expected


@pytest.mark.parametrize(
    ("action", "server_count", "expected"),
    [
        ("kill", 1, "inconclusive"),
        ("kill", 2, "inconclusive"),
        ("kill", 3, "pass"),
        ("command", 1, "pass"),
    ],
)
def test_fault_covers_an_unlocated_file_only_if_it_must_have_hit_it(action, server_count, expected):
    spec = structs.replace(SPEC, server_names=[f"server-{index}" for index in range(5)])
    (fault,) = create_finding(0, action, None).faults
    events = (
        structs.replace(fault, id=name, index=index, node=name)
        for index, name in enumerate(spec.server_names[:server_count])
    )
    faults = SimpleNamespace(health=ReplicaSetHealth.from_spec(spec, events))
    query, answer = FileQuery(QueryKind.STAT, "0.a"), FileAnswer(size=1)
    observation = ScriptObservation(query, answer, 0, 0, 0, 0, False, TimeSpan(1, 2))
    entry = ScriptEntry(ScriptId(1, 0, 255), 0, 0, observations=[observation])
    (illegal,) = judge_observations(spec, entry, NO_FAULTS)
    reporter = FileReporter(spec, None, faults, SimpleNamespace(registry=None))
    finding = reporter.build_finding(entry, illegal, "read", ScriptInspection())
    ledger = FindingLedger(spec.layout, [Waiver(kind=finding.kind, action=action, reason="known")])
    ledger.add_finding(finding)
    assert get_outcome(ledger) == expected


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, "pass"),
        ({"source": "audit"}, "fail"),
        ({"staleness_seconds": 0.011}, "fail"),
        ({"staleness_seconds": None}, "inconclusive"),
        ({"fault_location": "stored_bytes"}, "fail"),
        ({"fault_location": "unknown"}, "inconclusive"),
        ({"faults": []}, "fail"),
    ],
)
@pytest.mark.parametrize("order", [1, -1])
def test_finding_is_waived_only_if_each_of_its_observations_is(changes, expected, order):
    limits = {"source": "read", "max_staleness": 0.01, "fault_location": "read_path"}
    ledger = FindingLedger(SPEC.layout, [structs.replace(WAIVERS[0], **limits)])
    covered = structs.replace(
        create_finding(0, "power_loss", None), staleness_seconds=0.002, fault_location="read_path"
    )
    for finding in [covered, structs.replace(covered, **changes)][::order]:
        ledger.add_finding(finding)
    assert (get_outcome(ledger), ledger.count) == (expected, 1)
    assert [item.waiver for item in ledger.findings] == [None if expected == "fail" else "known"]


@pytest.mark.parametrize(
    ("pattern", "expected"), [("^A stat.* to 0 bytes", "pass"), ("^A stat.*punch_hole", "fail")]
)
def test_pattern_must_match_the_summary_and_the_steps(pattern, expected):
    ledger = FindingLedger(SPEC.layout, [Waiver(kind=LOST, reason="known", pattern=pattern)])
    step = StepRecord(number=1, action="truncate 0.a to 0 bytes", outcome="acknowledged")
    script = ScriptEvidence(offset=0, length=1, synced_step=1, steps=[step])
    finding = create_finding(0, "power_loss", None)
    ledger.add_finding(structs.replace(finding, summary="A stat found 1 byte", script=script))
    assert get_outcome(ledger) == expected


@pytest.mark.parametrize(("outcome", "expected"), [("unknown", "pass"), ("acknowledged", "fail")])
def test_later_unknown_write_does_not_hide_the_fault_of_the_missed_one(outcome, expected):
    finding = create_finding(0, "power_loss", healed_position=60)
    finding.expected_stamps.append(Stamp(2, 2))
    finding.operations.append(
        Operation(type="write", writer=2, sequence=2, begin=70, outcome=outcome)
    )
    ledger = FindingLedger(SPEC.layout, WAIVERS)
    ledger.add_finding(finding)
    assert get_outcome(ledger) == expected


@pytest.mark.parametrize(("read_begin", "expected"), [(3, "inconclusive"), (9, "fail")])
def test_staleness_limit_applies_to_the_read_that_ordered_two_writes(read_begin, expected):
    """The replicas hold the write 2:2. Either a read of 2:1 was stale, or that write is lost."""
    timing = OperationTiming(
        clock_id="", issued_at=0, causal_begin=0, begin_epoch=0, issued_unix_seconds=0
    )
    write = Operation(
        type="write",
        writer=2,
        sequence=1,
        begin=0,
        end=10**9,
        outcome="acknowledged",
        timing=timing,
    )
    read = Operation(
        type="read",
        writer=3,
        sequence=1,
        begin=read_begin * 10**9,
        outcome="returned",
        returned=Stamp(2, 1),
    )
    finding = structs.replace(
        create_finding(0, "kill", None),
        source="audit",
        content=make_stamp(2, 2),
        position=10**11,
        operations=[write, structs.replace(write, sequence=2), read],
    )
    refine_finding(finding)
    kinds = FindingKind.STALE_READ, LOST
    ledger = FindingLedger(
        SPEC.layout, [Waiver(kind=kind, reason="known", max_staleness=5) for kind in kinds]
    )
    ledger.add_finding(finding)
    assert get_outcome(ledger) == expected


def test_invalid_pattern_is_refused():
    table = {"waivers": [{"kind": "lost_write", "reason": "known", "pattern": "("}]}
    with pytest.raises(ConfigurationError, match=r"waivers\[0\].pattern"):
        convert_scenario(table, lambda name: load_adapter(name).options_type)


def test_waiver_covers_nothing_beyond_its_max_count():
    ledger = FindingLedger(SPEC.layout, [structs.replace(WAIVERS[0], max_count=2)])
    results = []
    for block in (0, 1, 1, 2):
        ledger.add_finding(create_finding(block, "power_loss", None))
        results.append((get_outcome(ledger), ledger.waived_count))
    assert results == [("pass", 1), ("pass", 2), ("pass", 2), ("fail", 0)]
    assert "max_count = 2" in ledger.get_groups()[0].describe_cause()


@pytest.mark.slow
def test_run_measures_the_staleness_that_a_waiver_limits(tmp_path):
    waiver = {"kind": "stale_read", "max_staleness": "10ms", "reason": "known"}
    settings = {"duration": "5s", "contract": {"heal_window": "3s"}, "waivers": [waiver]}
    with Run(tmp_path).start_scenario(settings, "--bug", "stale_replica=0.3") as run:
        run.wait_for_verdict("fail")
    # If only an earlier read orders two writes, that read may be the stale one.
    keys = "staleness_seconds", "ordering_staleness_seconds"
    results = {
        (any(item[key] is not None and item[key] <= 0.01 for key in keys), item["waiver"])
        for item in run.read_findings()
        if item["kind"] == "stale_read" and item["staleness_seconds"] is not None
    }
    assert results == {(True, "known"), (False, None)}


@pytest.mark.slow
@pytest.mark.parametrize(("action", "expected"), [("kill", "pass"), ("pause", "fail")])
def test_run_and_check_apply_the_waiver_to_its_action_only(action, expected, tmp_path):
    kinds = "replica_mismatch", "lost_write", "stale_read", "reverted_write", "late_write"
    settings = {
        "duration": "4s",
        "contract": {"heal_window": "5s"},
        "faults": [{"at": "0.5s", "action": "kill", "nodes": [0], "duration": "3s"}],
        "waivers": [{"kind": kind, "reason": "known"} for kind in kinds[1:]]
        + [{"kind": kinds[0], "action": action, "reason": "the heal"}],
    }
    with Run(tmp_path).start_scenario(settings, "--bug", "lost_heal=0.2") as run:
        verdict = run.wait_for_verdict(expected)
    groups = [item for item in verdict["finding_groups"] if item["kind"] == kinds[0]]
    assert {item["waiver"] for item in groups} == {"the heal" if action == "kill" else None}
    assert run_command("check", run.directory).returncode == (expected == "fail")


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(("other_limit", "expected"), [(3, "pass"), (2, "fail")])
def test_findings_beyond_a_max_count_go_to_the_next_waiver(order, other_limit, expected):
    waivers = [
        Waiver(kind=LOST, reason="rare", max_count=1),
        Waiver(kind=LOST, reason="other", source="read", max_count=other_limit),
    ]
    ledger = FindingLedger(SPEC.layout, waivers[::order])
    for block in range(3):
        ledger.add_finding(create_finding(block, "power_loss", None))
    assert get_outcome(ledger) == expected
    assert ledger.has_final_failure() == (expected == "fail")
    assert {item.waiver for item in ledger.findings} == {"other" if expected == "pass" else None}


def test_no_shipped_waiver_covers_a_whole_kind():
    paths = [*REPOSITORY.glob("examples/*/*.toml"), *REPOSITORY.glob("scenarios/*.toml")]
    waivers = [
        item for path in paths for item in tomllib.loads(path.read_text()).get("waivers", [])
    ]
    assert waivers and [item for item in waivers if item.keys() <= {"kind", "reason"}] == []
