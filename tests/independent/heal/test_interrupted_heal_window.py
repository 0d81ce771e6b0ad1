"""The run is interrupted while the drain waits out a heal window for an overdue call."""

from functools import partial

import pytest

from tests.coordinator.test_simulated_known_limits import run_damaging_case
from tests.coordinator.test_simulated_overdue_calls import delay_one_write
from tests.support.simulation.whole_run.cases import Case, TimedFault
from tests.support.verdicts import create_fault


@pytest.mark.slow
@pytest.mark.parametrize("is_interrupted", [False, True])
def test_call_that_never_returns_rules_out_pass_after_an_interrupted_heal_window(is_interrupted):
    case = Case(
        0,
        has_files=False,
        contract={"heal_window": 20.0},
        planned_faults=(create_fault("server", "slow_disk", [1], 0.5, 1.0),),
        timed_faults=(TimedFault("drain", 15.0, "crash_machine"),) * is_interrupted,
    )
    report = run_damaging_case(case, partial(delay_one_write, 1000.0))
    assert report.outcome == "inconclusive", report
