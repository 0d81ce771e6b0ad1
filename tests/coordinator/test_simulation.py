"""Whole runs on virtual time: a correct store gets no finding, a defect no `pass`, and each ends.

`python -m benchmarks.simulation` runs every fault at every site. These tests run a sample.
"""

import pytest

from tests.support.simulation.whole_run import removed_fixes
from tests.support.simulation.whole_run.plans import (
    draw_plan,
    list_site_plans,
    list_step_plans,
    run_baselines,
)
from tests.support.simulation.whole_run.pool import run_plans
from tests.support.simulation.whole_run.run import Fault


@pytest.fixture(scope="module")
def baselines():
    return run_baselines()


def list_violations(results):
    return [(item.violation, item.plan, item.reasons) for item in results if item.violation]


def assert_fix_is_needed(plans, removed_fix, expected_violation):
    assert plans and list_violations(run_plans(plans)) == []
    assert expected_violation in [item.violation for item in run_plans(plans, removed_fix)]


def test_runs_without_faults_have_the_right_verdicts_and_repeat_exactly(baselines):
    assert [item.outcome for item in baselines] == ["pass"] * 2 + ["fail"] * 3 + ["inconclusive"]
    assert list_violations(baselines) == []
    assert run_plans([baselines[0].plan]) == baselines[:1]


@pytest.mark.parametrize("action", ["crash_coordinator", "lost_reply", "io_error"])
def test_fault_in_every_step(baselines, action):
    results = run_plans(list_step_plans(baselines, [action]))
    assert list_violations(results) == []
    assert len(results) > 10 and all(item.injected_count == 1 for item in results)
    assert {item.outcome for item in results if item.plan.defect is None} == {"pass"}


def test_sample_of_sites_and_combinations(baselines):
    plans = [
        *list(list_site_plans(baselines))[::100],
        *(draw_plan(s, baselines) for s in range(10)),
    ]
    assert list_violations(run_plans(plans)) == []


def test_simulation_fails_if_the_drain_is_not_awaited(baselines):
    (baseline,) = [item for item in baselines if item.plan.defect == "corrupt_last_read"]
    (site,) = [
        site
        for site in baseline.site_counts
        if (site.step, site.operation) == ("LOAD", "agent.get_report")
    ]
    last = baseline.site_counts[site]
    faults = [Fault(site, last - offset, "journal_outage") for offset in (2, 3)]
    plans = [baseline.plan._replace(faults=(fault,)) for fault in faults]
    assert_fix_is_needed(plans, removed_fixes.discard_drain_result, "the defect was missed")


def test_simulation_fails_if_a_judge_is_used_after_a_failed_scan(baselines):
    sites = baselines[0].site_counts
    scan = next(site for site in sites if "flush_blocks < scan_addresses" in site.operation)
    later = next(site for site in sites if site.step == "DRAIN")
    # A later write can hide the loss of a block, so several scans fail.
    errors = [Fault(scan, occurrence, "io_error") for occurrence in range(1, sites[scan] + 1)]
    faults = *errors, Fault(later, 1, "crash_machine")
    plans = [baselines[0].plan._replace(faults=faults)]
    assert_fix_is_needed(plans, removed_fixes.keep_judge_after_failure, "a false finding")


def test_simulation_fails_if_a_cached_placement_counts_as_confirmed(baselines):
    site = next(site for site in baselines[0].site_counts if site.step == "HEAL")
    plans = [baselines[0].plan._replace(faults=(Fault(site, 1, "placement_outage"),))]
    assert_fix_is_needed(plans, removed_fixes.answer_with_cached_placement, "a false finding")


def test_long_outage_stops_the_run_with_its_cause_and_the_run_can_be_resumed(baselines):
    site = next(site for site in baselines[0].site_counts if site.step == "DRAIN")
    fault = Fault(site, 1, "metadata_outage", seconds=1000)
    (result,) = run_plans([baselines[0].plan._replace(faults=(fault,))])
    (reason,) = result.stop_reasons
    assert "metadata store did not answer for 121 s" in reason
    assert (result.violation, result.outcome) == ("", "pass")
