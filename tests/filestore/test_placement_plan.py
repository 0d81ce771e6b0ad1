from collections import Counter
from random import Random

import pytest

from stamphunt.filestore.membership import Membership, ReplicaMove
from stamphunt.filestore.placement_plan import PlacementPlan, PlacementPlanner, advance_move
from stamphunt.filestore.topology import assign_groups

MACHINES = [0, 1, 2] * 3 + [1]  # server 9 is a spare
INITIAL_PLAN = PlacementPlan(0, assign_groups(MACHINES[:9]))
COMMANDS = ["rebalance", "add_server", "remove_server", "replace_server"]


def count_replicas(plan):
    return Counter(server for servers in plan.groups for server in servers)


@pytest.mark.parametrize(
    ("name", "victim_counts", "spare_count"),
    [
        ("rebalance", {3}, 0),
        ("add_server", {2, 3}, 2),
        ("remove_server", {0}, 0),
        ("replace_server", {0}, 3),
    ],
)
def test_command_moves_replicas_between_distinct_machines(name, victim_counts, spare_count):
    plan = PlacementPlanner(INITIAL_PLAN, MACHINES, seed=1).apply_command(name, 4)
    assert count_replicas(plan)[4] in victim_counts
    assert count_replicas(plan)[9] == spare_count
    assert all(len({MACHINES[server] for server in servers}) == 3 for servers in plan.groups)


@pytest.mark.parametrize("server_count", [4, 5, 9])
def test_rebalance_moves_a_replica_in_an_even_store(server_count):
    machines = [0] * server_count
    plan = PlacementPlan(0, assign_groups(machines))
    for seed in range(50):
        moved = PlacementPlanner(plan, machines, seed).apply_command("rebalance", 3)
        assert set(count_replicas(moved).values()) == {3}


def test_any_sequence_of_commands_keeps_three_servers_per_group():
    random, plan = Random(1), INITIAL_PLAN
    for name in ["remove_server"] * 50 + random.choices(COMMANDS, k=500):
        planner = PlacementPlanner(plan, MACHINES, seed=1)
        plan = planner.apply_command(name, random.randrange(10)) or plan
        assert all(len(set(servers)) == 3 for servers in plan.groups)
    assert plan.number > 100


def test_move_completes_only_with_three_identical_replicas():
    moving = Membership(1, 0, {0: 10, 1: 11}, [0, 1, 2], ReplicaMove(1, 3), plan_number=1)
    assert advance_move(moving, 1, [0, 3, 2], {0: 10, 1: 11, 3: 13}) is None
    moved = advance_move(moving, 1, [0, 3, 2], {0: 10, 1: 11, 2: 12, 3: 13})
    assert (moved.servers, moved.in_sync, moved.move) == ([0, 3, 2], {0: 10, 2: 12, 3: 13}, None)
    assert advance_move(moved, 0, [0, 1, 2], moved.in_sync) is None
