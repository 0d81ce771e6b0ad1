"""From when the final audit may report a copy. The window is 10 s, and the first query at 1 s."""

import math
from types import SimpleNamespace

import pytest

from stamphunt.audit.arrivals import CopyArrivals
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.model.placement import LocatedExtent
from stamphunt.model.scenario import Contract
from tests.support.fault_simulation import create_event

FIRST = LocatedExtent((0, 1, 2), version=1)


def record_queries(queries, events=(), server_count=5, first=FIRST):
    faults = SimpleNamespace(health=ReplicaSetHealth(10, {}), get_time=lambda: seconds)
    index = SimpleNamespace(locations={}, tracked_count=1)
    spec = SimpleNamespace(contract=Contract(heal_window=10), server_names="s" * server_count)
    arrivals = CopyArrivals(spec, faults, index)
    for seconds, location in [(1, first), *queries]:
        for event in events:
            if event.begin_seconds <= seconds:
                faults.health.apply_event(event)
        arrivals.record_query([0], [location])
        index.locations[0] = location
    return arrivals


def test_copy_may_be_new_at_the_first_query_unless_it_cannot_move_or_has_no_source():
    assert record_queries([]).compute_deadline(0, 2) == 11
    assert record_queries([]).compute_deadline(0, 2, has_source=False) == -math.inf
    assert record_queries([], server_count=3).compute_deadline(0, 2) == -math.inf


@pytest.mark.parametrize(
    ("location", "expected"),
    [
        (FIRST, [11, 11, 11]),
        (LocatedExtent((0, 1, 4), version=2), [11, 11, 30]),
        (LocatedExtent((0, 1, 2), version=3), [30, 30, 30]),
    ],
)
def test_only_a_copy_that_may_have_moved_gets_a_new_window(location, expected):
    arrivals = record_queries([(20, location), (25, location)])
    assert [arrivals.compute_deadline(0, server) for server in location.servers] == expected


@pytest.mark.parametrize("short_queries", [[], [(15, LocatedExtent((0, 1)))]])
def test_replacement_has_the_window_of_the_fault_that_cost_its_copy(short_queries):
    wipe = create_event(2, 12, 18, "wipe_disk", heal_window=100)
    arrivals = record_queries([*short_queries, (20, LocatedExtent((0, 1, 4)))], [wipe])
    assert arrivals.compute_deadline(0, 4) == 118
    assert arrivals.list_moved_extents(2, 12) == [0]


def test_copy_at_the_first_query_may_replace_one_of_a_faulty_server():
    wipe = create_event(4, 0, 0.5, "wipe_disk", heal_window=100)
    assert record_queries([], [wipe]).compute_deadline(0, 2) == 100.5


def test_old_stamp_at_the_first_query_is_no_unfinished_replacement():
    arrivals = record_queries([], [create_event(4, 0, None, "kill")])
    assert arrivals.compute_deadline(0, 2) == math.inf
    assert arrivals.compute_deadline(0, 2, has_stamp=True) == 11


@pytest.mark.parametrize(
    ("version", "listed_servers", "earlier_servers", "expected"),
    [(1, [], (), 11), (0, [4], (), 11), (0, [], (), math.inf), (1, [4], (4,), math.inf)],
)
def test_equal_table_of_an_earlier_process_rules_out_a_replacement(
    version, listed_servers, earlier_servers, expected
):
    location = LocatedExtent((0, 1, 2), version=version)
    arrivals = record_queries([], [create_event(4, 0, None, "kill")], first=location)
    arrivals._index.get_servers = lambda: [0, 1, 2, *listed_servers]
    arrivals.restore_first_query(earlier_servers)
    assert arrivals.compute_deadline(0, 2) == expected


def test_shortage_counts_from_the_last_change_of_its_location():
    short, moved = LocatedExtent((0, 1)), LocatedExtent((0, 3))
    assert record_queries([(5, short), (9, short)]).get_shortage(0) == (5, (2,))
    assert record_queries([(5, short), (9, moved)]).get_shortage(0) == (9, (1, 2))
    assert record_queries([(5, short), (9, FIRST)]).get_shortage(0) is None
