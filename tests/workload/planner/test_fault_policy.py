from msgspec import structs

from stamphunt.workload.messages import RecoveryStage
from stamphunt.workload.planner.fault_policy import FaultPolicy
from tests.support.nodes import create_spec
from tests.support.workload import PLACEMENT, ScriptedTimeline, create_scenario

SPEC = create_spec([], create_scenario(operation_timeout=5.0))


def test_each_stage_of_a_recovery_gets_its_own_zone_until_the_audit():
    def get_steering_after(seconds):
        timeline.skipped_seconds += seconds
        return policy.compute_steering([]).sets.get(1)

    timeline = ScriptedTimeline(SPEC)
    policy = FaultPolicy(SPEC, PLACEMENT, timeline)
    assert get_steering_after(0) is None
    event = timeline.begin_fault(4, heal_window=1600.0)
    history = [get_steering_after(seconds) for seconds in (0, 10)]
    timeline.end_fault(event)
    history += [get_steering_after(seconds) for seconds in (0, 10, 100, 400, 2000)]
    assert [(item.stage, item.open_zone) for item in history] == [
        (RecoveryStage.FAILOVER, 0),
        (RecoveryStage.DEGRADED, 1),
        (RecoveryStage.HEALING, 2),
        (RecoveryStage.HEALING, 2),
        (RecoveryStage.HEALING, 3),
        (RecoveryStage.HEALING, 4),
        (RecoveryStage.HEALED, 5),
    ]
    assert len({item.salt for item in history}) == 1
    timeline.health.mark_audited([3, 4, 5], timeline.get_time())
    assert get_steering_after(0) is None
    timeline.end_fault(timeline.begin_fault(4))
    assert get_steering_after(0).salt != history[0].salt
    assert get_steering_after(100) is None  # no audit came


def test_steering_and_excused_errors_follow_the_placement():
    timeline = ScriptedTimeline(SPEC)
    policy = FaultPolicy(SPEC, PLACEMENT, timeline)
    timeline.begin_fault(4, "fill_disk")
    zones = policy.compute_steering([]).sets[1]
    policy.set_placement(structs.replace(PLACEMENT, replica_sets=[[5, 4, 3], [0, 1, 9]]))
    steering = policy.compute_steering([])
    assert (steering.sets, steering.full_sets) == ({0: zones}, [0])
    assert policy.compute_fault_state().excused_sets == [0, 1]  # calls from before the move
    timeline.skipped_seconds += 10
    assert policy.compute_fault_state().excused_sets == [0]
    policy.set_placement(structs.replace(PLACEMENT, replica_sets=[[0, 1, 2], [3, 5]]))
    timeline.skipped_seconds += 10
    assert (
        policy.compute_fault_state().excused_sets == [1] == list(policy.compute_steering([]).sets)
    )
    policy.set_placement(structs.replace(PLACEMENT, is_exact=False))
    timeline.skipped_seconds += 10
    assert policy.compute_fault_state().excused_sets == [0, 1]
    timeline.end_fault(timeline.events[0])
    timeline.skipped_seconds += 10
    assert policy.compute_fault_state().excused_sets == []
