"""Whole runs on virtual time. Each compares every shard's log with the true faults and stalls."""

import pytest

from tests.support.simulation.whole_run.cases import Case, TimedFault
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.properties import assert_passed
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow

CASE = Case(
    0,
    has_files=False,
    load_seconds=6.0,
    planned_faults=(create_fault("server", "kill", [3], 1.0, 1.0),),
)


def test_fault_that_ends_during_an_outage_of_the_checker_has_its_agents_time():
    outages = [
        TimedFault("load", 1.5, "pause", "coordinator-0", seconds=4.0),
        TimedFault("load", 1.5, "hang", "coordinator-0", seconds=4.0),
        TimedFault("load", 1.5, "journal_outage", seconds=4.0),
        TimedFault("load", 1.5, "judge_outage", seconds=4.0),
    ]
    stall = TimedFault("load", 2.5, "stall", seconds=0.5)
    pause = create_fault("coordinator", "pause", [0], 1.5, 4.0)
    cases = [CASE._replace(timed_faults=(outage, stall)) for outage in outages]
    cases += [CASE, CASE._replace(planned_faults=(*CASE.planned_faults, pause))]
    for result in run_cases(cases, process_count=2):
        assert result.report.is_complete, result.report.reasons
        assert result.fault_log_errors == []
        assert 0 < result.max_end_error < 0.05, result.case


def test_fault_that_a_crashed_coordinator_could_not_append_is_logged_by_its_successor():
    faults = (
        TimedFault("load", 0.5, "journal_outage", seconds=4.0),
        TimedFault("load", 1.2, "stall", seconds=0.3),
        TimedFault("load", 3.0, "crash_coordinator"),
    )
    (result,) = run_cases([CASE._replace(timed_faults=faults)])
    assert_passed(result)
    assert result.fault_log_errors == []
    assert 0 < result.max_end_error < 1.0
