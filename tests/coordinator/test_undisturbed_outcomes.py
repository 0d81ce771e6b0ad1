"""An unplanned event excuses only the failures of its own nodes, and only around its own time."""

import pytest
from msgspec import structs

from stamphunt.coordinator.undisturbed_outcomes import ErrorCounter, UndisturbedOutcomes
from stamphunt.model.evidence import OutcomeCounts
from stamphunt.model.fault_event import CHECKER_PROCESS_DETAIL, FaultEvent
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.workload.messages import FailedBlocks
from tests.support.nodes import create_spec

MACHINE_INDEXES = {"server": [0, 1, 2, 3], "client": [4, 5], "metadata": [6]}
SPEC = structs.replace(create_spec([]), machine_indexes=MACHINE_INDEXES)
FAILURE = FailedBlocks(0, (0, 1, 2), OutcomeCounts(writes_failed=1))


@pytest.mark.parametrize(
    ("action", "role", "index", "has_shared_metadata", "is_excused"),
    [
        ("stall", "machine", 2, False, True),
        ("stall", "machine", 3, False, False),
        ("stall", "machine", 3, True, True),
        ("stall", "machine", 4, False, True),
        ("stall", "machine", 5, False, False),
        ("stall", "machine", 6, False, True),
        ("crash", "server", 1, False, True),
        ("crash", "server", 3, False, False),
        ("unreachable", "client", 0, True, True),
        ("unreachable", "client", 1, True, False),
        ("crash", "checker", 0, True, False),
    ],
)
def test_scope_of_an_unplanned_event(action, role, index, has_shared_metadata, is_excused):
    outcomes = UndisturbedOutcomes(SPEC, has_shared_metadata)
    fields = {"action": action, "role": role, "index": index, "planned": False}
    times = {"begin_seconds": 50.5, "end_seconds": 50.6, "heal_window_seconds": 1}
    for seconds in 10, 50, 51, 90:
        outcomes.add_interval(seconds, seconds + 1, FAILURE.counts, [FAILURE])
        if seconds == 50:
            outcomes.add_event(FaultEvent(id="1", node="", **fields, **times))
    assert outcomes.total.writes_failed == (2 if is_excused else 4)


@pytest.mark.parametrize(("has_shared_metadata", "indirect_count"), [(False, 0), (True, 2)])
def test_errors_during_a_fault_of_another_server_are_counted(has_shared_metadata, indirect_count):
    health = ReplicaSetHealth(1, {})
    counter = ErrorCounter(SPEC, health, has_shared_metadata)
    times = {"begin_seconds": 20, "heal_window_seconds": 100}
    kill = FaultEvent(id="1", node="", action="kill", role="server", index=3, **times)
    events = {20: kill, 120: structs.replace(kill, end_seconds=30)}
    for seconds in 10, 20, 120, 140:
        if seconds in events:
            health.apply_event(events[seconds])
        counter.add_interval(seconds, seconds + 1, FAILURE.counts, [FAILURE])
    assert counter.count_indirect_errors() == indirect_count
    assert counter.outside_faults.total.writes_failed == 4 - indirect_count


@pytest.mark.parametrize(("stall_seconds", "indirect_count"), [(0.2, 2), (1.5, 0)])
def test_errors_around_a_short_stall_are_counted(stall_seconds, indirect_count):
    health = ReplicaSetHealth(1, {})
    counter = ErrorCounter(SPEC, health, has_shared_metadata=False)
    times = {"begin_seconds": 50, "end_seconds": 50 + stall_seconds, "heal_window_seconds": 1}
    health.apply_event(
        FaultEvent(id="1", node="", action="stall", role="machine", index=2, planned=False, **times)
    )
    for seconds in 49, 50:
        counter.add_interval(seconds, seconds + 1, FAILURE.counts, [FAILURE])
    assert counter.count_indirect_errors() == indirect_count
    assert counter.outside_faults.total.writes_failed == 0


@pytest.mark.parametrize(("period_seconds", "is_limited"), [(5, True), (30, False)])
def test_long_stalls_cannot_excuse_the_whole_load(period_seconds, is_limited):
    health = ReplicaSetHealth(1, {})
    counter = ErrorCounter(SPEC, health, has_shared_metadata=False)
    fields = {"node": "", "action": "stall", "role": "machine", "index": 2, "planned": False}
    for seconds in range(120):
        if seconds % period_seconds == 0:
            times = {"begin_seconds": seconds, "end_seconds": seconds + 1, "heal_window_seconds": 0}
            health.apply_event(FaultEvent(id=str(seconds), **fields, **times))
        counter.add_interval(seconds, seconds + 1, FAILURE.counts, [FAILURE])
    limited_count = counter.count_indirect_errors() + counter.outside_faults.total.writes_failed
    assert (limited_count == 120) == is_limited and limited_count > 0


@pytest.mark.parametrize(
    ("action", "detail", "indirect_count"),
    [("pause", "", 2), ("pause", CHECKER_PROCESS_DETAIL, 0), ("kill", "", 0)],
)
def test_errors_while_another_mount_is_paused_are_indirect(action, detail, indirect_count):
    """The mount may hold locks of the store. The calls that waited for them time out later."""
    health = ReplicaSetHealth(1, {})
    counter = ErrorCounter(SPEC, health, has_shared_metadata=False)
    times = {"begin_seconds": 20, "heal_window_seconds": 100}
    fault = FaultEvent(id="1", node="", action=action, role="client", index=1, **times)
    fault = structs.replace(fault, detail=detail)
    events = {20: fault, 50: structs.replace(fault, end_seconds=50)}
    for seconds in 10, 20, 40, 50, 90:
        if seconds in events:
            health.apply_event(events[seconds])
        counter.add_interval(seconds, seconds + 1, FAILURE.counts, [FAILURE])
    assert counter.count_indirect_errors() == indirect_count
    assert counter.outside_faults.total.writes_failed == 5 - indirect_count
