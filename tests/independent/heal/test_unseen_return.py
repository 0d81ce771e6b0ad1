"""A copy moves away and back between two placement queries, and is filled after the second."""

from functools import partial

import pytest

from tests.coordinator.test_simulated_known_limits import mark_open_defect
from tests.independent.heal.test_returning_copies import (
    replace_moves,
    return_empty_copy,
    run_with_moves,
)
from tests.support.simulation.whole_run.cases import HEAL_WINDOW, StoreBehavior


@pytest.mark.slow
@mark_open_defect("a new version on the same servers gets no heal window")
def test_copy_that_returns_between_two_queries_has_a_heal_window():
    behavior = StoreBehavior("chunks", lag_seconds=0.8 * HEAL_WINDOW)
    variant = partial(replace_moves, return_empty_copy)
    report = run_with_moves(variant, behavior, outage_seconds=0.65 * HEAL_WINDOW)
    assert report.outcome == "pass", report
