"""One write leaves its block incomplete on the replicas for a time, in a run on virtual time."""

from functools import partial

import pytest

from tests.coordinator.test_simulated_known_limits import run_damaging_case
from tests.independent.heal.twins import SparseLoadCase, limit_damage_duration
from tests.support.simulation.whole_run.cases import StoreBehavior, StoreDefect

LATE_WRITE_WINDOW = 15.0


def run_with_half_applied_write(damage_duration, delays_reply, damage=("tear", "all"), **fields):
    """Without `delays_reply`, the write fails at once, so that its outcome stays unknown."""
    defect = StoreDefect("blocks", *damage, "write", "load", 2.0)
    case = SparseLoadCase(
        0,
        behavior=StoreBehavior(confirms_fences=False),
        defect=defect._replace(is_reply_late=delays_reply, duration=damage_duration),
        has_files=False,
        contract={"consistency": "regular", "late_write_window": LATE_WRITE_WINDOW},
        **fields,
    )
    return run_damaging_case(case, partial(limit_damage_duration, 0, not delays_reply))


@pytest.mark.parametrize("write_duration", [1.5, 12.0])
def test_half_applied_write_within_late_write_window_causes_no_finding(write_duration):
    report = run_with_half_applied_write(write_duration, delays_reply=True)
    assert report.outcome == "pass", report


@pytest.mark.parametrize(
    ("load_seconds", "damage"), [(3.0, ("tear", "all")), (25.0, ("roll_back", "one"))]
)
@pytest.mark.parametrize(("excess_seconds", "expected"), [(-1.0, "pass"), (5.0, "fail")])
def test_failed_write_must_be_complete_a_heal_window_after_late_write_window(
    load_seconds, damage, excess_seconds, expected
):
    duration = LATE_WRITE_WINDOW + excess_seconds
    report = run_with_half_applied_write(duration, False, damage, load_seconds=load_seconds)
    assert report.outcome == expected, report
