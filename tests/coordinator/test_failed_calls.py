"""Failed calls in a large cluster, where some fault is always open."""

from functools import partial

import pytest
from msgspec import structs

from stamphunt.coordinator.unlocated_errors import UnlocatedErrors
from stamphunt.findings.failed_calls import compute_call_account, list_call_shortfalls
from stamphunt.model.evidence import HistoryEvidence, LoadEvidence, OutcomeCounts
from stamphunt.model.obligations import ObligationAccount, UnobservedReason
from stamphunt.model.placement import ExtentState, LocatedExtent
from stamphunt.model.scenario import Scenario
from stamphunt.targets.placement_client import PlacementUnavailableError
from stamphunt.workload.messages import UnlocatedOutcomes
from tests.independent.heal.twins import apply_variants
from tests.support.nodes import create_spec
from tests.support.simulation.whole_run.large_cluster import (
    LargeCase,
    enlarge_store,
    slow_down_server,
)
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.workload import ScriptedTimeline


def create_evidence(failed_count, **load_fields):
    """Of 100,000 block writes."""
    outcomes = OutcomeCounts(writes_acknowledged=100_000 - failed_count, writes_failed=failed_count)
    return HistoryEvidence(outcomes=outcomes), LoadEvidence(seconds=1.0, **load_fields)


@pytest.mark.parametrize(
    ("server_count", "failed_count", "healthy_count", "indirect_count", "expected_text"),
    [
        (400, 10_000, 40_000, 4_000, "4,000 of 40,000 block reads and writes on servers without"),
        (400, 10_000, 40_000, 700, ""),
        (6, 10_000, 40_000, 4_000, ""),
        (0, 47_000, 0, 4_000, ""),  # the evidence of an earlier release
        (400, 47_000, 1_000, 0, "47,000 of 100,000 block reads and writes failed"),
        (400, 2_000, 0, 0, ""),
        (6, 47_000, 0, 0, ""),
    ],
)
def test_faults_cannot_excuse_more_calls_than_they_can_reach(
    server_count, failed_count, healthy_count, indirect_count, expected_text
):
    history, load = create_evidence(
        failed_count,
        server_count=server_count,
        healthy_call_count=healthy_count,
        indirect_error_count=indirect_count,
    )
    reasons = list(list_call_shortfalls(Scenario(), history, load, 100_000))
    assert [expected_text in reason for reason in reasons] == [True] * bool(expected_text)


def test_account_has_each_call_once():
    outside = OutcomeCounts(writes_acknowledged=50_000, writes_failed=10)
    evidence = create_evidence(1000, outcomes_outside_faults=outside, indirect_error_count=90)
    unobserved = {UnobservedReason.FAULT_ON_PATH: 900, UnobservedReason.FAULT_ELSEWHERE: 90}
    expected = ObligationAccount(met=99_000, violated=10, unobserved=unobserved)
    assert compute_call_account(*evidence) == expected


class SampledPlacement:
    """Block N has the location `locations[N]`."""

    has_table = False

    def __init__(self, locations):
        self._locations = locations

    async def locate_addresses(self, addresses):
        if not self._locations:
            raise PlacementUnavailableError("the query has failed")
        return [self._locations[address] for address in addresses]


HEALTHY = LocatedExtent((1, 2, 3))


@pytest.mark.parametrize(
    ("locations", "expected_counts"),
    [
        pytest.param([HEALTHY, HEALTHY], (100, 212.5), id="healthy"),
        pytest.param([HEALTHY, LocatedExtent((1, 2, 5))], (0, 112.5), id="excused_server"),
        pytest.param([HEALTHY, LocatedExtent((1, 2, 4))], (0, 112.5), id="newer_fault"),
        pytest.param([HEALTHY, LocatedExtent((1, 2))], (0, 112.5), id="omitted_server"),
        pytest.param([structs.replace(HEALTHY, state=ExtentState.UNKNOWN)] * 2, (0, 112.5)),
        pytest.param([], (0, 0), id="failed_query"),
    ],
)
async def test_failures_under_a_sampled_placement_count_if_all_their_servers_are_healthy(
    locations, expected_counts
):
    timeline = ScriptedTimeline(spec := create_spec([], server_count=10))
    timeline.begin_fault(4)
    errors = UnlocatedErrors(spec, SampledPlacement(locations), timeline)
    outcomes = UnlocatedOutcomes(OutcomeCounts(reads_served=900, reads_failed=100), [(0, 2)])
    await errors.add_reports([(outcomes, [5, 6, 7, 8, 9])], timeline.get_time())
    assert (errors.error_count, errors.call_count) == expected_counts


@pytest.mark.slow
@pytest.mark.parametrize(("error_fraction", "expected"), [(0.0, "pass"), (0.1, "inconclusive")])
def test_errors_on_healthy_replica_sets_count_under_generated_faults(error_fraction, expected):
    case = LargeCase(0, load_seconds=20.0, has_files=False, follow_ups=())
    (result,) = run_cases([case], partial(enlarge_store, 48, error_fraction))
    assert (result.report.outcome, result.fault_log_errors) == (expected, [])
    assert ("max_error_fraction" in result.report.reasons[0]) == bool(error_fraction)


@pytest.mark.slow
def test_one_slow_machine_does_not_make_a_correct_store_inconclusive():
    case = LargeCase(0, load_seconds=20.0, has_files=False, follow_ups=())
    variants = partial(enlarge_store, 48), partial(slow_down_server, 0, 45)
    (result,) = run_cases([case], partial(apply_variants, *variants))
    assert result.report.outcome == "pass", result.report
    assert result.report.obligations["heals"]["met"] >= 48 // 2
