"""Whole runs on virtual time, in which the coordinator crashes during a stall."""

import pytest

from tests.support.simulation.whole_run.cases import HEAL_WINDOW, Case, StoreBehavior, TimedFault
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.properties import assert_passed
from tests.support.verdicts import create_fault


@pytest.mark.slow
def test_unsaved_part_of_a_stall_extends_the_heal_window():
    case = Case(
        0,
        StoreBehavior(heal_seconds=0.9 * HEAL_WINDOW),
        has_files=False,
        planned_faults=(create_fault("server", "kill", [3], 1.65, 1.0),),
    )
    stall = TimedFault("heal_window", 0.1, "stall", seconds=1.5)
    cases = [
        case._replace(timed_faults=(stall, TimedFault("heal_window", delay, "crash_coordinator")))
        for delay in (0.8, 0.9, 1.0, 1.1, 1.2, 1.5)
    ]
    for result in run_cases(cases, process_count=2):
        assert_passed(result)
