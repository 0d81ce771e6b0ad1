import math
import pickle
import random
import sys

import pytest
from hypothesis import given, strategies
from msgspec import structs

from stamphunt.model.health import ReplicaSetHealth
from tests.support.fault_simulation import create_event

MACHINE_INDEXES = {"server": [1, 2, 3, 4], "client": [5, 6]}


def create_health(*events):
    health = ReplicaSetHealth(3.0, MACHINE_INDEXES)
    for event in events:
        health.apply_event(event)
    return health


def create_stall(machine_index, begin, end):
    return create_event(machine_index, begin, end, "stall", "machine", 0.0)


def test_heal_deadline_is_the_latest_of_the_faults_of_a_set():
    health = create_health(
        create_event(0, 0, 1, heal_window=100),
        create_event(0, 5, 6),
        create_event(1, 7, 8),
        create_event(2, 9, None),
    )
    assert [health.get_heal_deadline([server]) for server in range(4)] == [101, 18, math.inf, 0]
    assert health.get_heal_deadline([1, 2], ended_only=True) == 18
    health.apply_event(create_event(0, 10, 11, "external", "metadata"))
    assert health.get_heal_deadline([3]) == 21


@pytest.mark.parametrize(
    ("stalls", "expected"),
    [
        ([(1, 12, 15)], 23),
        ([(1, 5, 12)], 22),  # only the part within the window
        ([(1, 20, 30)], 20),  # the deadline had passed
        ([(3, 12, 15)], 20),  # another set's machine
        ([(1, 12, 15), (2, 13, 16)], 24),  # overlapping stalls count once
        ([(1, 12, 15), (2, 22, 24)], 25),  # within the extension
        ([(1, 19, 30)], 40),  # once the window has doubled, a whole one must pass
        ([(1, 11, 22), (2, 31, 32), (1, 42, 43)], 42),
        ([(1, begin, begin + 3) for begin in range(10, 1000, 4)], 170),  # four windows in the gaps
    ],
)
def test_stall_extends_an_open_deadline_by_its_own_duration(stalls, expected):
    health = create_health(create_event(0, 0, 10), *(create_stall(*stall) for stall in stalls))
    assert health.get_heal_deadline([0, 1]) == expected
    assert health.get_open_events() == []


@given(
    strategies.lists(strategies.tuples(*(strategies.integers(1, top) for top in (4, 40, 9)))),
    strategies.integers(0, 30),
    strategies.integers(1, 20),
)
def test_deadline_has_the_duration_in_seconds_without_a_stall(stalls, start, duration):
    health = create_health(*(create_stall(m, begin, begin + length) for m, begin, length in stalls))
    stalled = {(m, begin + offset) for m, begin, length in stalls for offset in range(length)}
    working = [second for second in range(start, 200) if not {(1, second), (2, second)} & stalled]
    assert health.compute_deadline([0, 1], start, duration) == working[duration - 1] + 1
    machines = [machine for machine, _ in stalled]
    totals, union = sorted(map(machines.count, range(5))), len({second for _, second in stalled})
    assert totals[-1] <= health.get_stall_seconds() <= min(union, sum(totals[-3:]))
    if len(set(machines)) <= 3:
        assert health.get_stall_seconds() == union


@pytest.mark.parametrize("machines", [(1, 2, 3), (7, 8, 9), (1, 2, 3, 7, 8)])
@pytest.mark.parametrize("round_count", [10, 1000])
@pytest.mark.parametrize("is_simultaneous", [False, True])
def test_stall_total_is_the_union_that_extends_one_window(machines, round_count, is_simultaneous):
    health = ReplicaSetHealth(3.0, MACHINE_INDEXES | {"metadata": [7, 8, 9]})
    for round_index in range(round_count):
        for offset, machine in enumerate(machines):
            begin = 20 * round_index + (0 if is_simultaneous else 3 * offset)
            health.apply_event(create_stall(machine, begin, begin + 2))
    expected = 2 * round_count * (1 if is_simultaneous else len(machines))
    assert health.get_stall_seconds() == expected
    restarted = ReplicaSetHealth(3.0, MACHINE_INDEXES | {"metadata": [7, 8, 9]})
    restarted.load_stalls(health.stalls)
    minimum = expected if round_count == 10 else 2 * round_count  # old spans have been merged
    assert minimum <= restarted.get_stall_seconds() <= expected


def test_stall_total_of_four_machines_whose_ranking_changes():
    health, totals = ReplicaSetHealth(3.0, MACHINE_INDEXES), []
    for machine, begin, end in (1, 0, 4), (2, 10, 13), (3, 20, 22), (4, 30, 31), (4, 40, 45):
        health.apply_event(create_stall(machine, begin, end))
        totals.append(health.get_stall_seconds())
    assert totals == [4, 7, 9, 9, 6 + 4 + 3]
    for machine in 1, 2, 4:  # simultaneous stalls count once
        health.apply_event(create_stall(machine, 50, 60))
    assert health.get_stall_seconds() == 4 + 3 + 2 + 5 + 10  # machine 3 was ranked during its stall


def test_stall_total_does_not_add_up_the_stalls_of_400_machines():
    health = ReplicaSetHealth(600, {"server": range(400)})
    for machine in range(400):  # each is the longest so far
        health.apply_event(create_stall(machine, 2 * machine, 2 * machine + 1 + machine / 400))
    assert health.get_stall_seconds() == pytest.approx(6, abs=0.1)


def test_window_of_unknown_servers_does_not_add_up_the_stalls_of_400_machines():
    generator, health = random.Random(1), ReplicaSetHealth(600, {"server": range(400)}, 2)
    for machine in range(400):
        begin = generator.uniform(0, 1000)
        health.apply_event(create_stall(machine, begin, begin + 5))
    assert health.compute_deadline(None, 0, 600) == pytest.approx(610)
    assert health.compute_deadline([400], 0, 600) == pytest.approx(605)  # it joined later


def test_old_stalls_take_no_memory_and_shorten_no_deadline():
    health, sizes = create_health(), []
    for begin in range(0, 200_000, 10):
        health.apply_event(create_stall(1, begin, begin + 1))
        if begin in (20_000, 199_990):
            sizes.append(len(pickle.dumps(health)))
    assert sizes[1] < 1.2 * sizes[0]
    assert health.get_stall_seconds() == 20_000
    assert health.compute_deadline([0], 199_005, 90) == 199_105
    for start in range(5, 199_000, 1230):
        assert health.compute_deadline([0], start, 90) >= start + 100


def test_late_write_window_starts_again_after_faults_of_the_servers_and_the_host():
    health = create_health(create_event(0, 1, 5), create_event(1, 2, 9, role="client"))
    assert health.get_late_write_deadline([1], [0], 2) == 5
    assert health.get_late_write_deadline([0, 1], [0], 2) == 8
    assert health.get_late_write_deadline([1], [1], 2) == 12
    assert health.get_late_write_deadline(None, None, 20) == 23
    health.apply_event(create_event(3, 21, None))
    assert health.get_late_write_deadline(None, None, 20) == math.inf


def test_wiped_server_is_verified_early_but_damaged_until_its_heal_window_ends():
    wipe = create_event(1, 1, 2, "wipe_disk")
    health = create_health(wipe, create_event(2, 3, 4))
    assert [health.is_verified(server) for server in range(3)] == [True, False, False]
    for server in range(3):
        health.mark_verified(server, 3)
    assert [health.is_verified(server) for server in range(3)] == [True, True, False]
    assert [health.is_damaged(server) for server in range(3)] == [False, True, False]
    health.mark_verified(1, wipe.heal_deadline_seconds)
    health.apply_event(create_stall(1, 16, 30))
    assert health.is_verified(1) and not health.is_damaged(1)
    health.apply_event(create_event(1, 50, None, "corrupt_disk"))
    assert (health.is_verified(1), health.is_damaged(1)) == (False, True)


def test_changes_bring_a_copy_up_to_date():
    first, second = create_event(0, 1, None), create_event(1, 2, 3)
    health = create_health(first, second)
    revision = health.revision
    health.apply_event(ended := structs.replace(first, end_seconds=9))
    assert health.list_changes(revision) == [ended]
    assert health.list_changes(0) == health.get_last_events(None, 5) == [ended, second]
    assert health.get_recent_events(4) == [ended]


def test_queries_run_as_many_lines_after_100_000_events_as_after_100():
    def count_lines(event_count):
        health = create_health()
        for number in range(event_count // 2):
            health.apply_event(create_event(number % 4, 20 * number, 20 * number + 1))
            health.apply_event(create_stall(1, 20 * number + 2, 20 * number + 3))
        now, lines = 10 * event_count, []

        def trace_line(frame, *_):
            lines.append(frame.f_lineno)
            return trace_line

        previous_trace = sys.gettrace()
        sys.settrace(lambda frame, *_: trace_line if "health" in frame.f_code.co_filename else None)
        health.apply_event(create_event(0, now, now + 1))
        health.get_heal_deadline(None)
        health.get_late_write_deadline(None, None, now)
        health.get_recent_events(now - 100)
        health.get_last_events(None, 5)
        list(map(health.is_damaged, [0, 1, 2]))
        health.list_changes(health.revision - 3)
        sys.settrace(previous_trace)
        return len(lines)

    assert 0 < count_lines(100_000) == count_lines(104)
