import numpy as np
import pytest
from msgspec import structs

from stamphunt.model.placement import LocatedExtent
from stamphunt.model.placement_index import PlacementIndex
from stamphunt.workload.messages import RecoveryStage
from stamphunt.workload.planner.fault_policy import FaultPolicy
from stamphunt.workload.server_table import ServerTable
from tests.support.nodes import create_spec
from tests.support.workload import PLACEMENT, ScriptedTimeline, create_scenario

SPEC = create_spec([], create_scenario(operation_timeout=5.0))


def create_policy():
    timeline, index = ScriptedTimeline(SPEC), PlacementIndex.from_table(PLACEMENT, SPEC.layout)
    return FaultPolicy(SPEC, index, timeline), timeline, index


def test_server_passes_the_stages_of_a_recovery_until_it_is_verified():
    def get_stage_after(seconds):
        timeline.skipped_seconds += seconds
        return policy.compute_steering().stages.get(4)

    policy, timeline, _ = create_policy()
    assert get_stage_after(0) is None
    event = timeline.begin_fault(4, heal_window=1600.0)
    stages = [get_stage_after(seconds) for seconds in (0, 10)]
    timeline.end_fault(event)
    assert [*stages, get_stage_after(400)] == list(RecoveryStage)
    timeline.health.mark_verified(4, timeline.get_time())
    assert get_stage_after(0) is None
    timeline.end_fault(timeline.begin_fault(4))
    assert get_stage_after(0) == RecoveryStage.HEALING
    assert get_stage_after(2000) is None  # no recheck came


def test_excused_errors_follow_the_placement():
    policy, timeline, index = create_policy()
    timeline.begin_fault(4, "fill_disk")
    assert policy.compute_steering().full_servers == [4]
    index.update([1], [LocatedExtent((3, 5, 9))])
    assert policy.compute_fault_state().excused_servers == [3, 4, 5, 9]  # calls before the move
    timeline.skipped_seconds += 10
    state = policy.compute_fault_state()
    assert (state.excused_servers, state.excuses_all_servers) == ([4], False)
    index.is_sample = True
    assert policy.compute_fault_state().excuses_all_servers
    timeline.end_fault(timeline.events[0])
    timeline.skipped_seconds += 10
    state = policy.compute_fault_state()
    assert (state.excused_servers, state.excuses_all_servers) == ([], False)


@pytest.mark.parametrize(("action", "expected"), [("kill", [0]), ("command", [0, 3, 5, 9])])
def test_move_between_other_servers_is_excused_only_by_a_command(action, expected):
    policy, timeline, index = create_policy()
    timeline.begin_fault(0, action)
    index.update([1], [LocatedExtent((3, 5, 9))])
    assert policy.compute_fault_state().excused_servers == expected


@pytest.mark.parametrize(("seconds", "expected"), [(100.5, [4]), (102.0, [])])
def test_errors_are_excused_until_those_of_the_heal_window_are_counted(seconds, expected):
    policy, timeline, _ = create_policy()
    timeline.get_time = lambda: timeline.skipped_seconds
    timeline.end_fault(timeline.begin_fault(4, heal_window=100.0))
    timeline.skipped_seconds = seconds
    assert policy.compute_fault_state().excused_servers == expected


def list_excuses(role, verification_seconds, times):
    """A fault of node 4 with a heal window of 600 s ends at 0. Server 3 is never verified."""
    spec = create_spec([], SPEC.scenario, server_count=6)
    timeline, excuses = ScriptedTimeline(spec), []
    timeline.get_time = lambda: timeline.skipped_seconds
    policy = FaultPolicy(spec, PlacementIndex.from_table(PLACEMENT, spec.layout), timeline)
    timeline.end_fault(timeline.begin_fault(4, role=role, heal_window=600.0))
    for seconds in times:
        timeline.skipped_seconds = seconds
        for server in (0, 1, 2, 4, 5) if seconds >= verification_seconds else ():
            timeline.health.mark_verified(server, verification_seconds)
        state = policy.compute_fault_state()
        is_all = state.excuses_all_servers
        excuses.append("all" if is_all else state.excused_servers + state.excused_hosts)
    return excuses


@pytest.mark.parametrize(
    ("role", "verification_seconds", "expected"),
    [
        ("server", 1, [[4], [], [], []]),
        ("server", 200, [[4], [4], [], []]),
        ("server", 1000, [[4], [4], [4], []]),
        ("metadata", 1, ["all", [3], [3], []]),
        ("client", 1000, [[4], [], [], []]),
    ],
)
def test_excuse_ends_after_the_recovery_time_once_the_server_is_verified(
    role, verification_seconds, expected
):
    assert list_excuses(role, verification_seconds, [60, 62, 600, 602]) == expected


def test_any_server_may_be_the_one_that_an_extent_lacks():
    sets = [[0, 1, 2], [3, 5], [2, 3, 4, 5]]
    table = ServerTable(structs.replace(PLACEMENT, replica_sets=sets, table=np.arange(3)), 3)
    assert table.select_entries([]).tolist() == [False, False, False]
    assert table.select_entries([4]).tolist() == [False, True, True]
    assert table.select_entries([40]).tolist() == [False, True, False]
