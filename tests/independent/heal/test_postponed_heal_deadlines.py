"""A copy misses its heal deadline, and nothing has affected its own server."""

from functools import partial

import pytest

from tests.coordinator.test_simulated_known_limits import mark_open_defect, run_damaging_case
from tests.independent.heal.test_temporary_replica_states import (
    SparseLoadCase,
    limit_damage_duration,
)
from tests.support.simulation.whole_run.cases import (
    DATA_SERVERS,
    HEAL_WINDOW,
    StoreDefect,
    TimedFault,
)


class RareScrubCase(SparseLoadCase):
    def build_scenario(self):
        return super().build_scenario() | {"audit": {"interval": "2m"}}


def run_with_late_heal(case_type, timed_faults=()):
    case = case_type(
        0,
        defect=StoreDefect("blocks", "roll_back", "one", "write", "load", 2.1),
        load_seconds=18.0,
        has_files=False,
        timed_faults=timed_faults,
    )
    variant = partial(limit_damage_duration, 1, 4 * HEAL_WINDOW, delays_reply=False)
    return run_damaging_case(case, variant)


@pytest.mark.slow
@pytest.mark.parametrize("case_type", [SparseLoadCase, RareScrubCase])
def test_late_heal_fails_with_any_audit_interval(case_type):
    report = run_with_late_heal(case_type)
    assert report.outcome == "fail", report


@pytest.mark.slow
@mark_open_defect("a deadline that no scanner could check is not counted")
def test_late_heal_does_not_pass_while_the_scanners_are_paused():
    pauses = (TimedFault("damage", 0.8, "pause", f"scanner-{index}") for index in DATA_SERVERS)
    report = run_with_late_heal(SparseLoadCase, tuple(pauses))
    assert report.outcome != "pass", report
