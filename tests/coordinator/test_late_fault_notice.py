"""A relay counts failures as outside faults until it has learned of their planned fault."""

import pytest

from stamphunt.coordinator.undisturbed_outcomes import (
    FailedBlocks,
    OutcomeCounts,
    UndisturbedOutcomes,
)
from stamphunt.model.fault_event import FaultEvent
from tests.support.workload import FENCING_CONTRACT, create_scenario, create_spec


def count_unexcused_failures(is_planned=True, begin_seconds=8.0, servers=(0, 3, 4)):
    """27 block writes to `servers` fail from `begin_seconds`. Server 0 is cut off at 8 s."""
    spec = create_spec([], create_scenario(), FENCING_CONTRACT, 6)
    outcomes = UndisturbedOutcomes(spec, has_shared_metadata=False)
    counts = OutcomeCounts(writes_failed=27)
    failures = [FailedBlocks(0, servers, counts)]
    outcomes.add_interval(begin_seconds, begin_seconds + 0.5, counts, failures)
    outcomes.add_event(
        FaultEvent(
            id="0-0-0",
            action="partition",
            role="server",
            index=0,
            node="server-0",
            begin_seconds=8.0,
            heal_window_seconds=8.0,
            planned=is_planned,
        )
    )
    return outcomes.total.writes_failed


@pytest.mark.parametrize("is_planned", [False, True])
def test_failures_before_a_relay_learns_of_their_fault_are_excused(is_planned):
    assert count_unexcused_failures(is_planned) == 0


def test_planned_fault_excuses_no_earlier_failure_and_none_of_other_servers():
    assert count_unexcused_failures(begin_seconds=7.5) == 27
    assert count_unexcused_failures(servers=(2, 3, 4)) == 27
