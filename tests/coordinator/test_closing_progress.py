"""A coordinator that crashes after the first audit repeats none of the finished work."""

import logging
import re
from collections import Counter

import pytest

from stamphunt.audit.files.auditor import ScriptShardAuditor
from stamphunt.audit.scheduler.read_back_sweep import ReadBackSweep
from stamphunt.audit.scheduler.replica_sweep import ReplicaSweep
from stamphunt.coordinator.probes import ClosingProbes
from stamphunt.model.findings import FindingKind
from tests.support.simulation.whole_run.cases import (
    DATA_SERVERS,
    Case,
    SiteFault,
    StoreBehavior,
    StoreDefect,
)
from tests.support.simulation.whole_run.pool import run_breaching_cases, run_cases
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow

WORK = {
    ReplicaSweep: "_advance_extents",
    ReadBackSweep: "_advance_extents",
    ClosingProbes: "run",
    ScriptShardAuditor: "read_back_scripts",
}


def log_work():
    for owner, name in WORK.items():

        def log_and_call(*arguments, owner=owner, method=getattr(owner, name), **options):  # noqa: B008
            logging.info("work of %s", owner.__name__)
            return method(*arguments, **options)

        setattr(owner, name, log_and_call)


def run_and_count_work(case, directory, expected="pass"):
    directory.mkdir()
    (result,) = run_cases([case], log_work, output_directory=directory)
    assert result.report.outcome == expected, result.report
    (log_path,) = directory.glob("*/log")
    return result, Counter(re.findall(r"work of (\w+)", log_path.read_text()))


@pytest.mark.parametrize("has_late_audit", [False, True])
def test_crash_before_the_verdict_repeats_no_read(tmp_path, has_late_audit):
    behavior = StoreBehavior(confirms_fences=False, idle_failure_count=int(has_late_audit))
    contract = {"late_write_window": 30.0}
    case = Case(1, behavior, contract=contract, follow_ups=(), records_sites=True)
    baseline, expected = run_and_count_work(case, tmp_path / "baseline")
    assert len(expected) == len(WORK)
    site = min(site for site in baseline.site_counts if site.step == "WRITE_VERDICT")
    case = case._replace(site_faults=(SiteFault(site, 1, "crash_coordinator"),))
    result, counts = run_and_count_work(case, tmp_path / "crash")
    assert len(result.injections) == 1
    assert counts == expected
    assert next(tmp_path.glob("crash/*/log")).read_text().count("step PROBE") == 2


@pytest.mark.parametrize("subject", ["blocks", "files"])
@pytest.mark.parametrize("is_waived", [False, True])
def test_crash_after_a_finding_repeats_no_read(tmp_path, subject, is_waived):
    """The verification passes only if the successor has saved the manifest of the damage."""
    waivers = [{"kind": str(kind), "action": "kill", "reason": "known"} for kind in FindingKind]
    case = Case(
        0,
        defect=StoreDefect(subject, "flip", "one", "heal", "load", count=3),
        planned_faults=(create_fault("server", "kill", [DATA_SERVERS[0]], 1.5, 1.3),),
        waivers=tuple(waivers * is_waived),
        follow_ups=("check", "verify"),
        records_sites=True,
    )
    case, outcome = run_breaching_cases([case])[0].case, "pass" if is_waived else "fail"
    baseline, expected = run_and_count_work(case, tmp_path / "baseline", outcome)
    assert baseline.report.finding_count and len(expected) == len(WORK)
    site = min(site for site in baseline.site_counts if site.step == "WRITE_VERDICT")
    case = case._replace(site_faults=(SiteFault(site, 1, "crash_coordinator"),))
    result, _ = run_and_count_work(case, tmp_path / "crash", outcome)
    assert len(result.injections) == 1
    successor_log = next(tmp_path.glob("crash/*/log")).read_text().split("step WRITE_VERDICT")[1]
    assert "step PROBE" in successor_log and "work of" not in successor_log
    assert result.report.finding_count == baseline.report.finding_count
    assert {item.outcome for item in result.follow_ups.values()} == {outcome}, result.follow_ups
