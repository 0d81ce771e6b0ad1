"""Soundness and detection under seeded clock and process faults, against the true times."""

import asyncio
import random

import numpy as np
import pytest

from stamphunt.clock import client as clock_client
from stamphunt.clock import reference as reference_clock
from stamphunt.judge.ordering.host_timeline import HostTimeline
from stamphunt.judge.results import WRITE_OPEN
from tests.support.ordering_logs import READ_REPLY_KINDS, LogJudge, count_misordered, decode_replies
from tests.support.ordering_simulation import BLOCK_COUNT, OrderingSimulation

SEEDS = range(40)


def count_misordered_calls(simulation):
    replies = decode_replies(simulation.log)
    calls = [simulation.calls[operation] for operation in replies["operation"].tolist()]
    return count_misordered(
        replies, [call.issued_at for call in calls], [call.completed_at for call in calls]
    )


def count_wrong_audit_results(judge, scan):
    states = judge.ordered.judge.get_block_states(np.arange(BLOCK_COUNT))
    is_quiescent = (states.changed_positions < scan.start_generation) & (
        states.flags & WRITE_OPEN == 0
    )
    return sum(
        scan.contents[block] not in states.get_stamps(block) for block in is_quiescent.nonzero()[0]
    )


async def judge_simulation(simulation, directory, seed):
    """Judge in random chunks, with restarts. Return the judge and the number of false findings."""
    generator = random.Random(seed)
    judge = LogJudge(simulation.log, directory, ["linearizable", "regular"][seed % 2])
    scans, wrong_count = list(simulation.scans), 0
    while judge.ordered.stage.log_position < len(simulation.log):
        await judge.apply_records(generator.choice([1, 7, 60, 300]))
        while scans and judge.ordered.position >= scans[0].end_generation:
            wrong_count += count_wrong_audit_results(judge, scans.pop(0))
        if generator.random() < 0.02:
            judge.restore_checkpoint()
    assert not scans
    return judge, wrong_count + len(judge.violations)


def has_false_findings(directory):
    """Return whether one of SEEDS gives a correct store a finding."""
    for seed in SEEDS:
        (directory / str(seed)).mkdir()
        simulation = OrderingSimulation(seed, directory / str(seed))
        if asyncio.run(judge_simulation(simulation, directory / str(seed), seed))[1]:
            return True
    return False


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.slow
def test_a_correct_store_gets_no_finding(tmp_path, seed):
    simulation = OrderingSimulation(seed, tmp_path)
    assert count_misordered_calls(simulation) == 0
    judge, false_finding_count = asyncio.run(judge_simulation(simulation, tmp_path, seed))
    assert (judge.violations, false_finding_count) == ([], 0)
    assert not judge.ordered.judge.history_lost
    assert not len(judge.ordered.stage.late_outcomes)

    replies = decode_replies(simulation.log)
    replies = np.unique(
        replies[np.isin(replies["kind"], READ_REPLY_KINDS)][["operation", "address"]]
    )
    assert judge.ordered.counts.reads_judged == len(replies) > 1000


@pytest.mark.parametrize("seed", range(6))
def test_findings_do_not_depend_on_chunks_or_checkpoints(tmp_path, seed):
    simulation = OrderingSimulation(seed, tmp_path, stale_seconds=0.005)
    chunked, _ = asyncio.run(judge_simulation(simulation, tmp_path / "chunked", seed))
    consistency = chunked.ordered.judge.consistency
    whole = LogJudge(simulation.log, tmp_path / "whole", consistency)
    assert asyncio.run(whole.apply_records()) == chunked.violations
    assert len(whole.violations) > 100
    assert whole.ordered.counts == chunked.ordered.counts
    for address in range(BLOCK_COUNT):
        assert whole.get_legal_stamps(address) == chunked.get_legal_stamps(address)


def test_the_simulation_detects_narrowed_bounds(tmp_path, monkeypatch):
    add_exchange = HostTimeline.add_exchange

    def add_narrowed_exchange(timeline, exchange):
        sent_at, reference_time, received_at, epoch, _ = exchange
        margin = exchange.round_trip // 4
        add_exchange(
            timeline,
            clock_client.Exchange(sent_at + margin, reference_time, received_at - margin, epoch),
        )

    monkeypatch.setattr(HostTimeline, "add_exchange", add_narrowed_exchange)
    assert has_false_findings(tmp_path)


def test_the_simulation_detects_times_from_a_deposed_reference(tmp_path, monkeypatch):
    async def trust_own_epoch(clock):
        return clock._epoch.number

    monkeypatch.setattr(reference_clock.ReferenceClock, "_find_newest_epoch", trust_own_epoch)
    assert has_false_findings(tmp_path)
