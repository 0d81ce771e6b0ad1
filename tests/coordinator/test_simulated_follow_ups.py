"""Whole runs on virtual time: commands after a pass, and what a waiver must not cover."""

import json

import pytest

from tests.support.simulation.whole_run.cases import HEAL_WINDOW, Case, StoreBehavior, StoreDefect
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow


def test_verify_and_a_continuation_pass_after_lazy_and_late_closing_probes():
    behaviors = [
        StoreBehavior(lag_seconds=0.8 * HEAL_WINDOW),
        StoreBehavior(has_late_writes=True, idle_failure_count=3, confirms_fences=False),
    ]
    cases = [Case(0, item, follow_ups=("verify", "continue")) for item in behaviors]
    for result in run_cases(cases):
        reports = [result.report, *result.follow_ups.values()]
        assert [item.outcome for item in reports] == ["pass"] * 3, reports


def test_stale_read_waiver_covers_no_file_that_stays_zeroed():
    defect = StoreDefect("files", "zero_all", "all", "sync", "load", count=1000)
    case = Case(0, defect=defect, waivers=({"kind": "stale_read", "reason": "known"},))
    cases = [case._replace(contract={"compare_replicas": value}) for value in (True, False)]
    for result in run_cases(cases):
        assert result.report.outcome == "fail"
        assert any("lost_write" in reason for reason in result.report.reasons)


def test_verdict_warns_of_a_client_host_that_is_lost_after_the_drain(tmp_path):
    fault = create_fault("client", "kill", [2], 0.0, "forever", phase="final_audit")
    case = Case(0, host_count=3, planned_faults=(fault,))
    [result] = run_cases([case], output_directory=tmp_path)
    assert result.report.outcome == "pass", result.report
    (path,) = tmp_path.glob("case-*/run/verdict.json")
    assert "client hosts [2] did not come back" in str(json.loads(path.read_text())["warnings"])


def test_lost_client_host_is_counted(tmp_path):
    fault = create_fault("client", "kill", [2], 2.0, "forever")
    list(run_cases([Case(0, host_count=3, planned_faults=(fault,))], output_directory=tmp_path))
    (path,) = tmp_path.glob("case-*/run/verdict.json")
    assert json.loads(path.read_text())["exemptions"]["client_host_lost"]
