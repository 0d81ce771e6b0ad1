import itertools
from dataclasses import replace

import pytest
from msgspec import structs

from stamphunt.faults.actions.partition import list_colocated_servers
from stamphunt.faults.generator.schedule import FaultSchedule
from stamphunt.faults.totals import FaultTotals
from stamphunt.model.fault_settings import count_due_faults
from stamphunt.model.layout import make_address
from stamphunt.model.load_override import LoadOverride
from tests.support.fault_simulation import FaultSimulation
from tests.support.faults import create_fault_spec


def simulate_schedule(spec, phase="load", end_seconds=None, **options):
    return FaultSimulation(spec, **options).run(FaultSchedule(spec, phase), end_seconds)


def list_starts(simulation):
    return [(round(event.begin_seconds, 2), event.id) for event in simulation.get_events()]


def list_victims(spec):
    return [event.index for event in simulate_schedule(spec).get_events()]


def test_random_victims_exclude_a_retired_server():
    spec = create_fault_spec({"every": 1, "duration": 0.01}, duration=30)
    assert set(list_victims(spec)) == {0, 1, 2}
    assert set(list_victims(structs.replace(spec, retired_servers=(1,)))) == {0, 2}
    spec = create_fault_spec({"at": 1, "count": 3}, duration=30)
    assert sorted(list_victims(structs.replace(spec, retired_servers=(1,)))) == [0, 2]


def test_occurrences_are_merged_in_time_order_and_end_with_the_load():
    spec = create_fault_spec(
        {"at": 5}, {"every": 12}, {"at": 1, "every": 20}, {"at": 2, "phase": "prefill"}, duration=30
    )
    expected = [(1, "2-0-0"), (5, "0-0-0"), (12, "1-0-0"), (21, "2-1-0"), (24, "1-1-0")]
    assert list_starts(simulate_schedule(spec, end_seconds=60)) == expected
    assert list_starts(simulate_schedule(spec, "prefill")) == [(2, "3-0-0")]
    assert count_due_faults(spec.scenario.faults, {"load": 30, "prefill": 1}) == 5


@pytest.mark.parametrize(
    ("every", "duration", "expected_count"), [(2, 8, 3), (2, 7.5, 3), (0.7, 2.1, 2), (0.1, 0.4, 3)]
)
def test_planned_count_equals_the_scheduled_count_after_a_longer_load(
    every, duration, expected_count
):
    spec = create_fault_spec({"every": every, "duration": 0.01}, duration=duration)
    events = simulate_schedule(spec, end_seconds=duration + 1).get_events()
    totals = FaultTotals().add_events(events)
    evidence = totals.build_evidence(spec.scenario, {"load": duration + 0.03}, False)
    assert (len(events), evidence.planned_count) == (expected_count, expected_count)


@pytest.mark.parametrize(("audit_seconds", "expected_count"), [(1.5, 2), (3, 0)])
def test_fault_whose_phase_ends_before_its_time_is_counted(audit_seconds, expected_count):
    spec = create_fault_spec(
        {"every": 0.2, "duration": 0.01, "phase": "final_audit"},
        {"at": 2, "nodes": [0, 1], "phase": "final_audit"},
        {"at": 20},  # `finish` ends the load earlier, and says so itself
    )
    totals = FaultTotals().add_events(
        simulate_schedule(spec, "final_audit", audit_seconds).get_events()
    )
    assert (
        totals.build_evidence(spec.scenario, {"load": 5}, False).unstarted_count == expected_count
    )


def test_periodic_fault_of_a_phase_without_duration_has_no_end():
    spec = create_fault_spec({"every": 20, "phase": "final_audit"}, duration=30)
    starts = list_starts(simulate_schedule(spec, "final_audit", 70))
    assert [seconds for seconds, _ in starts] == [20, 40, 60]


def test_faults_that_fall_due_in_an_outage_follow_it_with_their_spacing():
    spec = create_fault_spec({"every": 4}, {"at": 5}, duration=13)
    simulation, schedule = FaultSimulation(spec), FaultSchedule(spec, "load")
    simulation.run(schedule, 1).now = 14
    assert not schedule.has_reached(13)
    simulation.run(schedule, 22.9)
    assert list_starts(simulation) == [(14, "0-0-0"), (15, "1-0-0"), (18, "0-1-0"), (22, "0-2-0")]
    assert count_due_faults(spec.scenario.faults, {"load": 13}) == 4
    assert not schedule.has_reached(13)  # the last one gets its second of load
    simulation.run(schedule, 23.2)
    assert schedule.has_reached(13)


def test_outage_in_which_no_fault_falls_due_postpones_nothing():
    spec = create_fault_spec({"at": 10}, duration=13)
    simulation, schedule = FaultSimulation(spec), FaultSchedule(spec, "load")
    simulation.run(schedule, 1).now = 9
    assert list_starts(simulation.run(schedule, 11)) == [(10, "0-0-0")]
    assert schedule.has_reached(13)


def test_successor_that_falls_due_in_an_outage_lengthens_the_load():
    spec = create_fault_spec({"id": "a", "at": 1, "duration": 2}, {"after_end_of": "a"}, duration=5)
    simulation, schedule = FaultSimulation(spec), FaultSchedule(spec, "load")
    simulation.run(schedule, 2).now = 10
    assert list_starts(simulation.run(schedule, 11.9)) == [(1, "0-0-0"), (10, "1-0-0")]
    assert not schedule.has_reached(5)


def test_order_that_waits_for_the_metadata_store_postpones_the_following_faults():
    spec = create_fault_spec({"at": 1}, {"at": 4}, duration=5)
    simulation, schedule = FaultSimulation(spec), FaultSchedule(spec, "load")
    simulation.run(schedule, 2)
    schedule.set_order_wait(6)
    simulation.run(schedule, 7)
    schedule.set_order_wait(0)
    assert list_starts(simulation.run(schedule, 12)) == [(1, "0-0-0"), (10, "1-0-0")]


def test_delay_of_an_outage_survives_a_restart():
    spec = create_fault_spec({"every": 4}, duration=13)
    simulation = FaultSimulation(spec)
    simulation.now = 7
    simulation.run(FaultSchedule(spec, "load"), 9)
    simulation.run(FaultSchedule(spec, "load", begun_counts={0: 1}), 20)
    assert list_starts(simulation) == [(7, "0-0-0"), (11, "0-1-0"), (15, "0-2-0")]


def test_guarded_periodic_fault_does_not_repeat_archived_ids_after_a_restart():
    """An agent answers a known ID with the old status, so that fault would count without effect."""
    spec = create_fault_spec({"every": 2, "duration": 0.1, "nodes": [0], "guarded": True})
    simulation, schedule = FaultSimulation(spec), FaultSchedule(spec, "load", begun_counts={0: 3})
    simulation.now = 9
    assert not schedule.select_next_faults(replace(simulation.get_state(), placement=None))
    assert list_starts(simulation.run(schedule, 12)) == [(9, "0-3-0"), (11, "0-4-0")]


def test_max_count_limits_the_occurrences():
    spec = create_fault_spec({"every": 2, "max_count": 2}, {"at": 3, "max_count": 0}, duration=13)
    assert list_starts(simulate_schedule(spec)) == [(2, "0-0-0"), (4, "0-1-0")]
    assert count_due_faults(spec.scenario.faults, {"load": 13}) == 2


def test_victims_follow_from_the_seed():
    fault = {"every": 1, "count": 2}
    victims = list_victims(create_fault_spec(fault, seed=7))
    assert victims == list_victims(create_fault_spec(fault, seed=7))
    assert victims != list_victims(create_fault_spec(fault, seed=8))
    assert all(first != second for first, second in zip(victims[::2], victims[1::2], strict=True))
    assert set(victims) == {0, 1, 2}


def test_random_wipe_moves_to_another_node_only_after_a_heal_window_without_faults():
    wipe = {"action": "wipe_disk", "every": 3, "duration": 0.5}
    assert set(list_victims(create_fault_spec(wipe, duration=60))) == {0, 1, 2}
    assert len(set(list_victims(create_fault_spec(wipe | {"every": 1.4}, duration=60)))) == 1
    spec = create_fault_spec(wipe, {"every": 0.9, "duration": 0.1}, duration=60)
    events = simulate_schedule(spec).get_events()
    assert len({event.index for event in events if event.action == "wipe_disk"}) == 1


@pytest.mark.parametrize("action", ["wipe_disk", "corrupt_disk"])
def test_command_does_not_move_random_damage_to_a_node_with_the_remaining_copies(action):
    damage = {"action": action, "every": 1, "duration": 0.5}
    command = {"action": "command", "name": "rebalance", "at": 1.5, "every": 1, "duration": 0}
    events = simulate_schedule(create_fault_spec(damage, command, duration=30)).get_events()
    assert len({event.index for event in events if event.action == "command"}) == 3
    assert len({event.index for event in events if event.action == action}) == 1


@pytest.mark.parametrize("node", range(3))
def test_random_wipe_follows_a_command_once_the_earlier_wipe_has_healed(node):
    wipe = {"action": "wipe_disk", "duration": 0.5}
    command = {"action": "command", "name": "rebalance", "at": 10, "nodes": [node], "duration": 0}
    spec = create_fault_spec(wipe | {"at": 1}, command, wipe | {"at": 10.5})
    assert list_victims(spec)[1:] == [node, node]


def test_fault_can_be_timed_by_an_earlier_one_also_after_a_restart():
    spec = create_fault_spec(
        {"id": "first", "at": 1, "duration": 2},
        {"id": "second", "after_start_of": "first", "at": 0.5, "duration": 5},
        {"after_end_of": "second", "at": 0.25},
    )
    expected = [(1, "0-0-0"), (1.5, "1-0-0"), (9.75, "2-0-0")]
    assert list_starts(simulate_schedule(spec, undo_seconds=3)) == expected
    simulation = simulate_schedule(spec, end_seconds=4, undo_seconds=3)
    assert list_starts(simulation.run(FaultSchedule(spec, "load"))) == expected


def test_guarded_wipe_waits_for_the_audit_and_delays_later_guarded_faults():
    wipe = {"action": "wipe_disk", "duration": 1, "guarded": True}
    spec = create_fault_spec(
        wipe | {"at": 1, "nodes": [0]},
        wipe | {"at": 4, "nodes": [1]},
        wipe | {"at": 4.2, "nodes": [2], "action": "kill"},
    )
    spec = structs.replace(spec, contract=structs.replace(spec.contract, min_durable_copies=2))
    first, second, third = simulate_schedule(spec, audit_delay=5).get_events()
    assert second.begin_seconds >= first.end_seconds + spec.contract.heal_window + 5
    assert 0.05 < third.begin_seconds - second.begin_seconds < 0.25


def test_corruption_without_a_file_hits_prefilled_blocks_of_its_server():
    spec = create_fault_spec({"action": "corrupt_disk", "every": 1, "nodes": [2], "block_count": 9})
    simulation = simulate_schedule(spec, sets=[[0, 1], [1, 2], [0, 1]])
    faults = [fault.settings for fault in simulation.faults]
    for fault, offset in itertools.product(faults, (0, 8)):
        address = make_address(fault.file, fault.block + offset)
        assert 2 in simulation.placement.get_location(address).servers
    assert sum(fault.block < spec.layout.prefill_blocks for fault in faults) > 25


def test_aimed_corruption_covers_a_recent_write_of_its_replica_set():
    fault = {"action": "corrupt_disk", "every": 1, "nodes": [1], "block_count": 9, "aim": "recent"}
    spec = create_fault_spec(fault | {"sequence_servers": [2, 1]})
    simulation = FaultSimulation(spec, sets=[[0, 1], [1, 2]])
    simulation.recent_writes = {1: [make_address(0, 258), make_address(0, 5)]}
    faults = [fault.settings for fault in simulation.run(FaultSchedule(spec, "load")).faults]
    assert {(fault.file, fault.block) for fault in faults} == {(0, 256), (0, 257), (0, 258)}


def test_fault_can_wait_for_a_held_packet_or_for_the_heal():
    hold = {"action": "delay_link", "sides": [["server-0"], ["server-1"]], "at": 1}
    spec = create_fault_spec(
        hold | {"id": "hold", "duration": 1},
        {"id": "kill", "after_trigger_of": "hold", "nodes": [0], "duration": 2},
        {"after_heal_of": "kill", "at": 0.5, "sequence_servers": [0, 1, 2]},
        hold | {"id": "no-packet", "duration": 0.01},
        {"after_trigger_of": "no-packet"},
    )
    expected = [(1, "0-0-0"), (1, "3-0-0"), (1.02, "1-0-0"), (3.9, "2-0-0")]
    assert list_starts(simulate_schedule(spec)) == expected


def test_load_of_a_fault_begins_before_it_and_ends_with_it():
    sides = [["server-0", "client-0"], ["server-1", "server-2", "client-1"]]
    shared, servers = {"sequence_servers": [2, 0, 1], "duration": 1}, (0, 1, 2)
    spec = create_fault_spec(
        shared | {"at": 2, "load": "burst"},
        shared | {"at": 5, "load": "pause"},
        shared | {"at": 8, "load": "idle_reader", "action": "partition", "sides": sides},
    )
    simulation = FaultSimulation(spec)
    requests = simulation.requests = []
    simulation.run(FaultSchedule(spec, "load"), 10)
    changes = [
        (next(group)[0], overrides)
        for overrides, group in itertools.groupby(requests, lambda item: item[1].load_overrides[:1])
    ]
    assert changes[1:] == [
        (pytest.approx(seconds, abs=0.11), [LoadOverride(servers, hosts, mode)] if mode else [])
        for seconds, hosts, mode in [
            (1.8, (), "burst"),
            (3, (), None),
            (4.25, (), "idle"),
            (5, (), None),
            (7.8, (0,), "idle"),
            (8.7, (0,), "reads"),
            (9, (), None),
        ]
    ]


def test_partition_on_a_cluster_also_hits_the_servers_of_its_machine():
    spec = create_fault_spec({"action": "partition", "at": 0})
    [fault] = spec.scenario.faults
    assert list_colocated_servers(spec, fault, 0) == []
    spec = structs.replace(spec, endpoints={}, machine_indexes={"server": [1, 2, 1]})
    assert list_colocated_servers(spec, fault, 0) == [2]
    assert list_colocated_servers(spec, fault, 1) == []
