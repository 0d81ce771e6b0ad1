"""Waivers that are limited to a fault action."""

import numpy as np
import pytest

from stamphunt.findings.ledger import BriefFindings, FindingLedger
from stamphunt.findings.verdict import decide_verdict
from stamphunt.model.evidence import AuditEvidence, HistoryEvidence, RunEvidence
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.findings import Finding, FindingKind, Operation, Stamp
from stamphunt.model.scenario import Waiver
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


def test_finding_without_detail_cannot_be_attributed():
    ledger = FindingLedger(SPEC.layout, WAIVERS)
    ledger.add_brief(BriefFindings(LOST, "read", [], np.array([7]), np.array([0])))
    assert get_outcome(ledger) == "inconclusive"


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
