import random
from collections import Counter

import numpy as np
import pytest

from stamphunt.model.layout import split_address
from stamphunt.model.records import RECORD_DTYPE, RecordKind
from stamphunt.workload.messages import LoadControl
from stamphunt.workload.pacing import MAX_BACKLOG_SECONDS, ArrivalSchedule, WriteLookahead
from stamphunt.workload.planner.distribution import compute_zipf_constants, draw_rank, permute_index
from stamphunt.workload.planner.fault_policy import FaultPolicy
from stamphunt.workload.planner.hints import HintQueue
from stamphunt.workload.planner.mix import compute_mix
from stamphunt.workload.planner.planner import Planner
from stamphunt.workload.requests import ADDRESS, IS_RARE, KIND, OFFSET, READ
from tests.support.nodes import create_spec
from tests.support.workload import PLACEMENT, ScriptedTimeline, create_scenario


def draw_ranks(count, exponent, draw_count):
    generator, constants = np.ones(1, np.uint64), compute_zipf_constants(count, exponent)
    draws = (
        draw_rank(generator, count, exponent, constants, (0.0, 1.0)) for _ in range(draw_count)
    )
    return np.fromiter(draws, np.int64)


def plan_writes(scenario, writer=2, **control):
    """Return the addresses and lengths of the writes among 40,000 arrivals."""
    planner = Planner(scenario, create_spec([], scenario).layout, writer)
    planner.apply_control(LoadControl(files=(0, 3), **control), PLACEMENT)
    table, count = planner.plan_requests(40_000, 0.0, 1 << 20, 1 << 20)[:2]
    is_write = table[KIND, :count] != READ
    return table[ADDRESS, :count][is_write], np.diff(table[OFFSET, : count + 1])[is_write]


def get_blocks(addresses, lengths):
    return {a + i for a, length in zip(addresses, lengths, strict=True) for i in range(length)}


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
    assert sorted(permute_index(index, count, 7) for index in range(count)) == list(range(count))


def test_clients_share_their_frequent_blocks_and_stay_inside_files():
    scenario = create_scenario(file_size=1 << 30, write_blocks=(1, 1))
    most_frequent = []
    for writer in (2, 3):
        addresses, counts = np.unique(plan_writes(scenario, writer)[0], return_counts=True)
        most_frequent.append(set(addresses[np.argsort(counts)[-3:]]))
    assert most_frequent[0] == most_frequent[1]
    addresses, lengths = plan_writes(create_scenario(file_size=16 * 512))
    assert set(lengths) == set(range(1, 9))
    assert (split_address(addresses)[1] + lengths).max() == 16


@pytest.mark.parametrize("read_fraction", [0.0, 0.3, 0.9])
def test_arrival_rate_yields_the_configured_block_writes(read_fraction):
    scenario = create_scenario(read_fraction=read_fraction)
    seconds = 40_000 / compute_mix(scenario.workload).arrivals_per_second
    assert plan_writes(scenario)[1].sum() / seconds == pytest.approx(2000, rel=0.04)


def test_steering_spares_most_blocks_of_the_affected_set_at_the_same_rate():
    scenario = create_scenario(file_size=32 << 20, zipf_exponent=0.99)
    before, steered = plan_writes(scenario), plan_writes(scenario, 3, steering_salts={1: [99]})
    assert len(steered[0]) == pytest.approx(len(before[0]), rel=0.03)
    written, rewritten = get_blocks(*before), get_blocks(*steered)
    unsteered = get_blocks(*plan_writes(scenario, 3))

    def count_overwritten(blocks, parity):
        return sum(split_address(a)[0] % 2 == parity for a in written & blocks)

    assert 0.1 < count_overwritten(rewritten, 1) / count_overwritten(unsteered, 1) < 0.35
    assert count_overwritten(rewritten, 0) > 0.9 * count_overwritten(unsteered, 0)


def test_steering_of_every_block_does_not_stop_the_load():
    scenario = create_scenario(steering_fraction=1.0)
    addresses, _ = plan_writes(scenario, steering_salts={0: [1, 2], 1: [1, 2]})
    assert len(addresses) > 10_000


def test_quarantined_block_is_not_written_and_the_skew_stays():
    def count_hottest_block(addresses, lengths):
        blocks = [a + i for a, n in zip(addresses, lengths, strict=True) for i in range(n)]
        return Counter(blocks).most_common(1)[0]

    scenario = create_scenario(file_size=32 << 20)
    hottest, write_count = count_hottest_block(*plan_writes(scenario))
    writes = plan_writes(scenario, quarantined=[hottest + 3])
    assert hottest + 3 not in get_blocks(*writes)
    assert count_hottest_block(*writes)[1] == pytest.approx(write_count, rel=0.05)


def test_preview_returns_the_writes_that_are_planned_later():
    scenario = create_scenario(file_size=32 << 20)
    control = {"steering_salts": {1: [99]}, "full_sets": [0]}
    planner = Planner(scenario, create_spec([], scenario).layout, 2)
    planner.apply_control(LoadControl(files=(0, 3), **control), PLACEMENT)
    expected = list(zip(*plan_writes(scenario, **control), strict=True))
    assert planner.preview_writes(100, 500) == expected[100:600]


@pytest.mark.parametrize(("checks_per_second", "expected_share"), [(50, 1), (5, 0.25)])
def test_lookahead_announces_writes_once_and_early(checks_per_second, expected_share):
    lookahead, announced = WriteLookahead(20, checks_per_second, 0.1), []
    for write_count in range(0, 3000, 3):
        if write_count >= lookahead.due_count:
            start, count = lookahead.take_range(write_count)
            assert start >= write_count + 10 or not announced
            announced += range(start, start + count)
    assert len(set(announced)) == len(announced) == pytest.approx(3000 * expected_share, rel=0.01)


@pytest.mark.parametrize("rate", [0, 2000])
def test_rare_writes_are_not_repeated_soon(rate):
    scenario = create_scenario(file_size=1 << 40, write_blocks=(1, 1), block_writes_per_second=rate)
    planner = Planner(scenario, create_spec([], scenario).layout, 2)
    planner.apply_control(LoadControl(files=(0, 3)), PLACEMENT)
    table, count = planner.plan_requests(40_000, 0.0, 1 << 20, 1 << 20)[:2]
    writes = table[:, :count][:, table[KIND, :count] != READ]
    rare = writes[ADDRESS, writes[IS_RARE] != 0]
    assert len(rare) / writes.shape[1] == pytest.approx(0.55 if rate else 0, rel=0.15)
    assert len(set(rare)) >= 0.995 * len(rare)


def test_full_disk_sends_writes_to_holes_of_its_replica_set():
    scenario = create_scenario(file_size=1 << 30, prefill_fraction=0.99)
    file_indexes, blocks = split_address(plan_writes(scenario, full_sets=[1])[0])
    is_hole = blocks >= create_spec([], scenario).layout.prefill_blocks
    assert is_hole[file_indexes % 2 == 1].mean() > 0.4
    assert is_hole[file_indexes % 2 == 0].mean() < 0.1


def test_steering_begins_at_the_end_of_a_fault_and_uses_the_last_two():
    timeline = ScriptedTimeline()
    policy = FaultPolicy(create_spec([], create_scenario()), PLACEMENT, timeline)
    salts = []
    for _ in range(3):
        event = timeline.begin_fault(4)
        assert policy.get_steering_salts([event]) == {}
        timeline.end_fault(event)
        salts.append(policy.get_steering_salts(timeline.events[-1:])[1][0])
    assert len(set(salts)) == 3
    assert policy.get_steering_salts(timeline.events) == {1: [salts[2], salts[1]]}
    unsteered = create_spec([], create_scenario(steering_fraction=0.0))
    assert FaultPolicy(unsteered, PLACEMENT, timeline).get_steering_salts(timeline.events) == {}


def test_hints_return_to_failed_writes_after_the_fence_and_after_the_fault():
    def observe(kind, address):
        hints.observe_records(np.array([(address, 0, 1, 1, 2, kind, 0)], RECORD_DTYPE), 10.0)

    hints = HintQueue(compute_mix(create_scenario().workload))
    hints.set_faulty_sets(PLACEMENT, [0])
    observe(RecordKind.WRITE_REFUSED, 5)
    observe(RecordKind.WRITE_ACKNOWLEDGED, 7)
    observe(RecordKind.WRITE_FENCED, 9)
    assert hints.take_hints(9, 10.0) == [(5, 2)]
    assert hints.take_hints(9, 11.0) == [(9, 2)]
    hints.set_faulty_sets(PLACEMENT, [])
    assert sorted(hints.take_hints(9, 20.0)) == [(5, 2), (7, 2), (9, 2)]


@pytest.mark.parametrize("rate", [8, 5000])
def test_schedule_keeps_its_rate_and_bounds_its_backlog(rate):
    schedule, total = ArrivalSchedule(random.Random(1), 0.01), 0
    schedule.set_rate(rate, 0.0)
    for second in range(1, 101):
        schedule.advance(second)
        assert second - 1 <= schedule.get_oldest_time(second) <= second
        total += schedule.due_count
        schedule.consume(schedule.due_count)
    assert total == pytest.approx(100 * rate, rel=0.05)
    for second in range(101, 200):
        schedule.advance(second)
    assert schedule.due_count == pytest.approx(MAX_BACKLOG_SECONDS * rate, rel=0.2)
