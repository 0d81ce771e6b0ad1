import itertools
import random

from msgspec import structs

from stamphunt.faults.generator import schedule
from stamphunt.model.timeline import FaultEvent
from tests.support.faults import create_fault_spec


def create_event(action, index, begin, end, heal_window=10.0):
    return FaultEvent(
        id=f"{begin}",
        action=action,
        role="server",
        index=index,
        node=f"server-{index}",
        begin_seconds=begin,
        end_seconds=end,
        heal_window_seconds=heal_window,
    )


def list_victims(spec):
    return [
        schedule.select_nodes(spec, item, [], 0) for item in schedule.list_occurrences(spec, "load")
    ]


def test_occurrences_are_merged_in_time_order_and_end_with_the_load():
    spec = create_fault_spec(
        {"at": 5}, {"every": 12}, {"at": 1, "every": 20}, {"at": 2, "phase": "prefill"}, duration=30
    )
    occurrences = [
        (item.seconds, item.fault_index) for item in schedule.list_occurrences(spec, "load")
    ]
    assert occurrences == [(1, 2), (5, 0), (12, 1), (21, 2), (24, 1)]
    assert list(schedule.list_occurrences(spec, "prefill")) == [(2, 3, 0)]


def test_periodic_fault_of_a_phase_without_duration_has_no_end():
    spec = create_fault_spec({"every": 20, "phase": "final_audit"}, duration=30)
    occurrences = itertools.islice(schedule.list_occurrences(spec, "final_audit"), 3)
    assert [item.seconds for item in occurrences] == [20, 40, 60]


def test_victims_follow_from_the_seed():
    fault = {"every": 1, "count": 2}
    victims = list_victims(create_fault_spec(fault, seed=7))
    assert victims == list_victims(create_fault_spec(fault, seed=7))
    assert victims != list_victims(create_fault_spec(fault, seed=8))
    assert {len(set(pair)) for pair in victims} == {2}
    assert set(itertools.chain(*victims)) == {0, 1, 2}


def test_wipe_is_unhealed_until_a_whole_window_without_faults():
    wipe = create_event("wipe_disk", 2, 0, 4)
    assert schedule.find_unhealed_wipe([wipe], 13.9) == 2
    assert schedule.find_unhealed_wipe([wipe], 14) is None
    assert schedule.find_unhealed_wipe([structs.replace(wipe, end_seconds=None)], 1e6) == 2
    assert schedule.find_unhealed_wipe([wipe, create_event("kill", 0, 13, 15)], 24) == 2
    assert schedule.find_unhealed_wipe([wipe, create_event("kill", 0, 14, 15)], 16) is None


def test_random_wipes_of_different_nodes_are_a_heal_window_apart():
    spec = create_fault_spec({"action": "wipe_disk", "every": 1}, duration=500)
    generator, now, events = random.Random(1), 0.0, []
    for occurrence in schedule.list_occurrences(spec, "load"):
        now += generator.uniform(1, 20)
        [index] = schedule.select_nodes(spec, occurrence, events, now)
        if events and index != events[-1].index:
            assert now >= events[-1].heal_deadline_seconds
        events.append(create_event("wipe_disk", index, now, now + 1))
    assert {event.index for event in events} == {0, 1, 2}


def test_partition_on_a_cluster_also_hits_the_servers_of_its_machine():
    spec = create_fault_spec({"action": "partition", "at": 0})
    [fault] = spec.scenario.faults
    assert schedule.list_colocated_servers(spec, fault, 0) == []
    spec = structs.replace(spec, endpoints={}, machine_indexes={"server": [1, 2, 1]})
    assert schedule.list_colocated_servers(spec, fault, 0) == [2]
    assert schedule.list_colocated_servers(spec, fault, 1) == []
