from collections import Counter

import numpy as np
import pytest
from numba import njit

from stamphunt.model.layout import split_address
from stamphunt.model.placement import Placement
from stamphunt.workload import requests
from stamphunt.workload.messages import RecoveryStage, SetSteering, Steering
from stamphunt.workload.planner.distribution import compute_zipf_constants, draw_rank, permute_index
from stamphunt.workload.planner.mix import compute_mix
from stamphunt.workload.planner.planner import Planner
from tests.support.nodes import create_spec
from tests.support.workload import PLACEMENT, create_scenario

# Chunks of 64 blocks, in turn on 5 replica sets, for files of 32 MiB.
CHUNKED_PLACEMENT = Placement([[index] for index in range(5)], 64, 1024, np.arange(5))


@njit
def draw_ranks(count, exponent, draw_count):
    generator, constants = np.ones(1, np.uint64), compute_zipf_constants(count, exponent)
    return np.array(
        [draw_rank(generator, count, exponent, constants, (0.0, 1.0)) for _ in range(draw_count)]
    )


def create_planner(scenario, host_index=0, placement=PLACEMENT, **steering):
    planner = Planner(scenario, create_spec([], scenario).layout, host_index, start_id=0)
    planner.set_files(0, 3)
    planner.set_steering(Steering(**steering), placement)
    return planner


def plan_requests(*arguments, request_count=40_000, **keywords):
    planner = create_planner(*arguments, **keywords)
    planned = planner.plan_requests(request_count)
    planner.steer_requests(planned)
    return planned


def plan_writes(*arguments, **keywords):
    """Return the writes that are not probes."""
    planned = plan_requests(*arguments, **keywords)
    return planned[np.isin(planned["pattern"], (requests.WRITE, requests.READ_THEN_WRITE))]


def count_blocks(planned):
    return Counter(
        a + i for a, count in planned[["address", "count"]].tolist() for i in range(count)
    )


def create_zones(open_zone, set_indexes=(1,), stage=RecoveryStage.HEALING):
    return {index: SetSteering(stage, 99, open_zone) for index in set_indexes}


@pytest.mark.parametrize("exponent", [0.0, 0.5, 0.99, 1.0, 3.0])
def test_ranks_follow_the_zipf_distribution(exponent):
    weights = np.arange(1, 21) ** -exponent
    shares = np.bincount(draw_ranks(20, exponent, 100_000), minlength=20) / 100_000
    assert shares == pytest.approx(weights / weights.sum(), abs=0.005)


@pytest.mark.parametrize("exponent", [0.0, 0.99])
def test_ranks_reach_the_end_of_the_largest_address_space(exponent):
    ranks = draw_ranks(1 << 42, exponent, 10_000)
    assert ranks.min() >= 0
    assert 1 << 41 < ranks.max() < 1 << 42


@pytest.mark.parametrize("count", [1, 2, 3, 64, 1000, 4097])
def test_permutation_is_a_bijection(count):
    permute = njit(permute_index)
    assert sorted(permute(index, count, 7) for index in range(count)) == list(range(count))


def test_hosts_share_their_frequent_blocks():
    scenario = create_scenario(file_size=1 << 30, write_blocks=(1, 1))
    first, second = (count_blocks(plan_writes(scenario, host)).most_common(3) for host in (0, 1))
    assert dict(first).keys() == dict(second).keys()


@pytest.mark.parametrize("file_blocks", [8, 9, 256, 257, 300, 4099])
def test_requests_stay_inside_the_files_of_their_phase(file_blocks):
    scenario = create_scenario(
        file_size=file_blocks * 512, boundary_fraction=0.3, working_set_size=7 * 512
    )
    placement = Placement([[0], [1]], 5, -(-file_blocks // 5), np.array([0, 1, 1]))
    steering = {"sets": create_zones(2), "full_sets": [1], "quarantined": [1 << 40 | 256]}
    planner = create_planner(scenario, placement=placement, **steering)
    planner.set_files(1, 2)
    planner.steer_requests(planned := planner.plan_requests(5000))
    file_indexes, blocks = split_address(planned["address"])
    assert set(file_indexes) == {1, 2}
    assert set(planned["count"]) == set(range(1, 9))
    assert (blocks + planned["count"]).max() == file_blocks


@pytest.mark.parametrize("read_fraction", [0.0, 0.3, 0.9])
def test_arrival_rate_yields_the_configured_block_writes(read_fraction):
    scenario = create_scenario(read_fraction=read_fraction, probe_fraction=0.2)
    seconds = 40_000 / compute_mix(scenario.workload).arrivals_per_second
    planned = plan_requests(scenario)
    block_count = (requests.WRITE_COUNTS[planned["pattern"]] * planned["count"]).sum()
    peer_count = (planned["pattern"] == requests.RACING_PROBE).sum()
    assert (block_count + peer_count) / seconds == pytest.approx(2000, rel=0.04)


@pytest.mark.parametrize("placement", [PLACEMENT, CHUNKED_PLACEMENT], ids=["files", "chunks"])
def test_next_zone_spares_most_written_blocks_at_the_same_rate_and_skew(placement):
    def count_set_blocks(host_index, **steering):
        writes = plan_writes(scenario, host_index, placement, **steering)
        return count_blocks(writes[placement.get_set_indexes(writes["address"]) == 1])

    scenario = create_scenario(file_size=32 << 20)
    unsteered = [count_set_blocks(host) for host in (0, 1)]
    steered = [count_set_blocks(host, sets=create_zones(open_zone=host)) for host in (0, 1)]
    assert 0.1 < len(steered[0] & steered[1]) / len(unsteered[0] & unsteered[1]) < 0.35
    assert steered[1].total() == pytest.approx(unsteered[1].total(), rel=0.15)
    assert max(steered[1].values()) == pytest.approx(max(unsteered[1].values()), rel=0.3)


def test_steering_of_every_block_does_not_stop_the_load():
    scenario = create_scenario(steering_fraction=1.0, file_size=16 * 512)
    assert len(plan_writes(scenario, sets=create_zones(0, [0, 1]), request_count=2000)) > 1000


def test_revision_moves_only_the_writes_that_a_change_affects():
    planner = create_planner(create_scenario(file_size=32 << 20, probe_fraction=0.0))
    planned = planner.plan_requests(5000)
    is_affected = (split_address(planned["address"])[0] % 2 == 1) & (
        planned["pattern"] >= requests.WRITE
    )
    planner.set_steering(Steering(sets=create_zones(0), full_sets=[1]), PLACEMENT)
    is_moved = planner.steer_requests(planned)
    assert is_moved[is_affected].mean() > 0.5
    assert not is_moved[~is_affected].any()
    assert not planner.steer_requests(planned).any()


def test_quarantined_blocks_are_not_written_and_the_skew_stays():
    scenario = create_scenario(file_size=32 << 20)
    frequent = count_blocks(plan_writes(scenario)).most_common(1000)
    probed = plan_requests(scenario, request_count=300)
    quarantined = {*dict(frequent), *probed["address"][probed["pattern"] >= requests.LOCAL_PROBE]}
    planned = plan_requests(scenario, quarantined=sorted(quarantined))
    written = count_blocks(planned[planned["pattern"] >= requests.WRITE])
    assert quarantined.isdisjoint(written)
    assert max(written.values()) == pytest.approx(frequent[0][1], rel=0.05)


@pytest.mark.parametrize("rate", [0, 2000])
def test_rare_writes_are_not_repeated_soon(rate):
    scenario = create_scenario(file_size=1 << 40, write_blocks=(1, 1), block_writes_per_second=rate)
    writes = plan_writes(scenario)
    rare = writes["address"][writes["is_rare"]]
    assert len(rare) / len(writes) == pytest.approx(0.55 if rate else 0, rel=0.15)
    assert len(set(rare)) >= 0.995 * len(rare)


def test_full_disk_sends_writes_to_holes_of_its_replica_set():
    scenario = create_scenario(file_size=1 << 30, prefill_fraction=0.99)
    file_indexes, blocks = split_address(plan_writes(scenario, full_sets=[1])["address"])
    is_hole = blocks >= create_spec([], scenario).layout.prefill_blocks
    assert is_hole[file_indexes % 2 == 1].mean() > 0.4
    assert is_hole[file_indexes % 2 == 0].mean() < 0.1


def test_no_host_writes_the_block_of_an_earlier_probe():
    scenario = create_scenario(file_size=64 << 20)
    planned = np.concatenate([plan_requests(scenario, host) for host in (0, 1)])
    write_counts = count_blocks(planned[planned["pattern"] >= requests.WRITE])
    probed = planned["address"][planned["pattern"] >= requests.LOCAL_PROBE]
    assert len(probed) > 5000
    assert {write_counts[address] for address in probed} == {1}


def test_most_probes_go_to_a_replica_set_in_failover():
    sets = create_zones(0, [3], RecoveryStage.FAILOVER)
    planned = plan_requests(create_scenario(file_size=32 << 20), 0, CHUNKED_PLACEMENT, sets=sets)
    is_probe = planned["pattern"] >= requests.LOCAL_PROBE
    assert 0.7 < (CHUNKED_PLACEMENT.get_set_indexes(planned["address"][is_probe]) == 3).mean() < 0.9
    written = count_blocks(planned[~is_probe & (planned["pattern"] >= requests.WRITE)])
    assert written.keys().isdisjoint(planned["address"][is_probe])


def test_boundary_requests_cross_chunks():
    def get_crossing_share(fraction):
        workload = {"file_size": 32 << 20, "write_blocks": (2, 4), "zipf_exponent": 0.0}
        scenario = create_scenario(boundary_fraction=fraction, **workload)
        writes = plan_writes(scenario, 0, CHUNKED_PLACEMENT)
        return (writes["address"] % 64 + writes["count"] > 64).mean()

    assert get_crossing_share(0.0) < 0.05
    assert get_crossing_share(0.5) == pytest.approx(0.5, abs=0.05)


def test_working_set_lies_around_the_offsets_that_overflow_32_bits():
    scenario = create_scenario(file_size=3 << 40, working_set_size=64 << 10, write_blocks=(1, 1))
    offsets = split_address(plan_writes(scenario)["address"])[1] * 512
    distances = offsets[:, None] - np.array([0, 1 << 32, 1 << 41, 3 << 40])
    is_near = abs(distances) <= 17 << 10
    assert is_near.any(axis=1).all()
    assert (is_near & (distances >= 0)).any(axis=0).tolist() == [True, True, True, False]
    assert (is_near & (distances < 0)).any(axis=0).tolist() == [False, True, True, True]
