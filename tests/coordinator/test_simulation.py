"""Whole runs on virtual time, with a fault of the checker at an exact site of its code.

`python -m benchmarks.simulation --sites` runs every fault at every site. These tests run a sample.
"""

import pytest

from tests.support.simulation.whole_run import removed_fixes
from tests.support.simulation.whole_run.cases import SiteFault, TimedFault
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.properties import assert_passed, find_violation
from tests.support.simulation.whole_run.sites import (
    BASELINE_DEFECTS,
    draw_site_case,
    list_site_cases,
    list_step_cases,
    run_baselines,
)

pytestmark = pytest.mark.slow

PROCESS_COUNT = 3
FALSE_FINDING = "1: a correct store got a finding"


@pytest.fixture(scope="module")
def baselines():
    return run_baselines(process_count=PROCESS_COUNT)


def list_violations(results):
    return [(text, item.case, item.report) for item in results if (text := find_violation(item))]


def assert_fix_is_needed(cases, removed_fix, expected_violation):
    assert cases and list_violations(run_cases(cases)) == []
    violations = list_violations(run_cases(cases, removed_fix))
    assert any(text.startswith(expected_violation) for text, *_ in violations), violations


def test_runs_without_faults_have_the_right_verdicts_and_repeat_exactly(baselines):
    for result in baselines[:2]:  # the store moves data
        assert_passed(result)
    assert [item.report.outcome for item in baselines[2:]] == ["fail"] * 3 + ["inconclusive"]
    assert list_violations(baselines) == []
    assert run_cases([baselines[0].case]) == baselines[:1]


@pytest.mark.parametrize("action", ["crash_coordinator", "lost_reply", "io_error"])
def test_fault_in_every_step(baselines, action):
    results = run_cases(list_step_cases(baselines, [action]), process_count=PROCESS_COUNT)
    assert list_violations(results) == []
    assert len(results) > 10 and all(len(item.injections) == 1 for item in results)
    correct = [item for item in results if item.case.defect is None]
    assert correct
    for result in correct:
        assert_passed(result)


def test_sample_of_sites_and_combinations(baselines):
    cases = [
        *list(list_site_cases(baselines))[::100],
        *(draw_site_case(s, baselines) for s in range(10)),
    ]
    assert list_violations(run_cases(cases, process_count=PROCESS_COUNT)) == []


def test_simulation_fails_if_the_drain_is_not_awaited(baselines):
    defect = BASELINE_DEFECTS["corrupt_last_read"]
    (baseline,) = [item for item in baselines if item.case.defect == defect]
    cases = [baseline.case._replace(timed_faults=(TimedFault("damage", 0, "journal_outage"),))]
    assert_fix_is_needed(cases, removed_fixes.discard_drain_result, "2: a breach")


def test_simulation_fails_if_a_judge_is_used_after_a_failed_scan(baselines):
    sites = baselines[0].site_counts
    scan = next(site for site in sites if "flush_blocks < scan_addresses" in site.operation)
    later = next(site for site in sites if site.step == "DRAIN")
    # A later write can hide the loss of a block, so several scans fail.
    errors = [SiteFault(scan, occurrence, "io_error") for occurrence in range(1, sites[scan] + 1)]
    faults = *errors, SiteFault(later, 1, "crash_machine")
    # Only 60 reads of scripted files precede the crash, so two unexcused errors exceed the default.
    cases = [baselines[0].case._replace(site_faults=faults, limits={"max_error_fraction": 0.1})]
    assert_fix_is_needed(cases, removed_fixes.keep_judge_after_failure, FALSE_FINDING)


def test_simulation_fails_if_a_cached_placement_counts_as_confirmed(baselines):
    site = next(site for site in baselines[0].site_counts if site.step == "HEAL")
    cases = [baselines[0].case._replace(site_faults=(SiteFault(site, 1, "placement_outage"),))]
    assert_fix_is_needed(cases, removed_fixes.answer_with_cached_placement, FALSE_FINDING)


def test_long_outage_stops_the_run_with_its_cause_and_the_run_can_be_resumed(baselines):
    site = next(site for site in baselines[0].site_counts if site.step == "DRAIN")
    fault = SiteFault(site, 1, "metadata_outage", seconds=1000)
    (result,) = run_cases([baselines[0].case._replace(site_faults=(fault,))])
    (reason,) = result.stop_reasons
    assert "metadata store did not answer for 121 s" in reason
    assert find_violation(result) == ""
    assert_passed(result)
