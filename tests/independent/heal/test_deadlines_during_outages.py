"""A copy falls due and heals while its location is uncertain, in a run on virtual time."""

import pytest

from tests.independent.heal.test_returning_copies import answer_unknown_extent, replace_moves
from tests.independent.heal.twins import (
    LATE,
    PrefilledCase,
    SparseLoadCase,
    assert_counted,
    assert_decided,
    run_twins,
)
from tests.support.simulation.whole_run.cases import TimedFault
from tests.support.simulation.whole_run.store import SimulatedStore
from tests.support.unobserved import CHECKER_OUTAGE, PLACEMENT_CHANGE

PLACEMENT_OUTAGE = TimedFault("damage", 0.6, "placement_outage", seconds=5.0)


def increment_version(_, group):
    group.version += 1


def increment_versions_once():
    """A placement outage gives each extent a new version, and moves no copy."""
    replace_moves(increment_version)


def increment_versions_continuously():
    """From a placement outage on, each extent gets ten versions per second, as if peers moved."""

    def increment_repeatedly(store, group):
        increment_version(store, group)
        store.call_later(0.1, increment_repeatedly, store, group)

    replace_moves(increment_repeatedly)
    SimulatedStore.check_placement_service = lambda _: None


@pytest.mark.parametrize("anchor", ["damage", "load"])
@pytest.mark.parametrize(
    ("placement", "variants", "has_cached_reads"),
    [
        ("table", [], True),
        ("chunks", [], True),
        ("chunks", [answer_unknown_extent], True),
        ("chunks", [answer_unknown_extent], False),
    ],
    ids=["table", "error", "unknown", "unknown_uncached"],
)
def test_old_stamp_is_reported_if_a_version_spans_a_placement_outage(
    anchor, placement, variants, has_cached_reads
):
    twins = run_twins(
        [PLACEMENT_OUTAGE._replace(anchor=anchor)],
        *variants,
        case_type=PrefilledCase,
        placement=placement,
        has_cached_reads=has_cached_reads,
    )
    assert_decided(twins, PLACEMENT_CHANGE)


def test_old_stamp_is_reported_if_a_placement_outage_outlasts_the_load():
    twins = run_twins([PLACEMENT_OUTAGE._replace(seconds=25.0)], case_type=PrefilledCase)
    assert_decided(twins, PLACEMENT_CHANGE, "late_heal|replica_mismatch")  # proven after the load


@pytest.mark.parametrize(
    ("case_type", "variants", "has_versions"),
    [
        (SparseLoadCase, [], True),
        (PrefilledCase, [increment_versions_once], False),
        (PrefilledCase, [increment_versions_once], True),
        (SparseLoadCase, [increment_versions_continuously], True),
    ],
    ids=["zeros", "no_version", "new_version", "moving_peers"],
)
def test_late_heal_that_a_move_away_and_back_explains_does_not_pass(
    case_type, variants, has_versions
):
    """`test_returning_copies.py` has the legal twins, in which the copy really moves."""
    [result] = run_twins(
        [PLACEMENT_OUTAGE],
        *variants,
        twins=[LATE],
        case_type=case_type,
        placement="chunks",
        has_versions=has_versions,
    )
    assert_counted([result], PLACEMENT_CHANGE | CHECKER_OUTAGE)
