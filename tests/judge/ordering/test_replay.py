"""When late outcomes are replayed, from which snapshot, and what the replay decides again."""

import asyncio

import numpy as np
import pytest

from stamphunt.coordinator.accounting import compute_block_accounting
from stamphunt.judge import shard_judge, snapshots
from stamphunt.judge.heal.records import BlockObservation, ObservationPeriod, ReplicaObservation
from stamphunt.judge.heal.reports import build_report, sum_reports
from stamphunt.judge.ordering.rows import concatenate_rows
from stamphunt.judge.sorted_runs import NO_KEY
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.content import FILE_NOT_FOUND, ZEROS
from stamphunt.model.fault_log import FaultUpdate, FaultWatermark, Instant
from stamphunt.model.findings import FindingKind
from stamphunt.model.messages import MessageType, encode_message
from stamphunt.model.obligations import AccountName
from stamphunt.model.placement import LocatedExtent
from stamphunt.model.records import RecordKind
from tests.judge.ordering.test_late_outcomes import drop_first_host
from tests.judge.ordering.test_old_stage_checkpoint import get_status
from tests.judge.ordering.test_ordered_judge import judge_log, list_violations
from tests.judge.ordering.test_simulation import judge_simulation
from tests.support.ordering_logs import LAYOUT, LogJudge, ScriptedLog, get_reference_time
from tests.support.ordering_simulation import BLOCK_COUNT, OrderingSimulation


@pytest.mark.parametrize(
    ("seed", "max_records"), [(0, 1 << 25), (1, 1 << 25), (2, 4096), (3, 4096)]
)
@pytest.mark.slow
def test_results_do_not_depend_on_the_snapshots(tmp_path, monkeypatch, seed, max_records):
    monkeypatch.setattr(shard_judge, "MAX_REPLAY_RECORDS", max_records)
    simulation = OrderingSimulation(seed, tmp_path, stale_seconds=0.005)
    whole = LogJudge(simulation.log, tmp_path / "whole", ["linearizable", "regular"][seed % 2])
    asyncio.run(whole.apply_records())
    assert whole.shard_judge.replay_count and not whole.shard_judge.snapshots.retained

    monkeypatch.setattr(snapshots, "MIN_SNAPSHOT_RECORDS", 1)
    monkeypatch.setattr(shard_judge, "_CHUNK_RECORDS", 997)
    monkeypatch.setattr(shard_judge, "_SNAPSHOT_RECORDS", 2000)
    chunked, _ = asyncio.run(judge_simulation(simulation, tmp_path / "chunked", seed))
    assert chunked.shard_judge.snapshots.retained
    assert (chunked.events, chunked.ordered.counts) == (whole.events, whole.ordered.counts)
    for address in range(BLOCK_COUNT):
        assert chunked.get_legal_stamps(address) == whole.get_legal_stamps(address)


def add_generations(log, hosts, start_seconds):
    for seconds in range(start_seconds, start_seconds + 50):
        log.add_control(RecordKind.GENERATION, seconds)
        for host in hosts:
            host.ship_records(seconds + 0.5)


@pytest.mark.parametrize(("max_records", "is_expired"), [(256, False), (64, True)])
async def test_read_beyond_the_age_limit_is_counted_and_its_bytes_are_judged(
    tmp_path, monkeypatch, max_records, is_expired
):
    monkeypatch.setattr(shard_judge, "MAX_REPLAY_RECORDS", max_records)
    log = ScriptedLog()
    writer, reader = log.hosts
    writer.add_write(0, 0.01, 0.02, count=2)
    reads = [reader.create_operation() for _ in range(2)]
    for address, read in enumerate(reads):
        reader.add_record(RecordKind.READ_ABANDONED, address, read, 0.1, 0.2)
    log.ship_records(0.25)
    add_generations(log, log.hosts, 100)
    reader.add_record(RecordKind.READ_LATE, 0, reads[0], 0.1, 160, content=ZEROS)
    reader.add_record(RecordKind.READ_LATE, 1, reads[1], 0.1, 160, data=b"x" * LAYOUT.block_size)
    judge = await judge_log(log, 161, tmp_path)
    expected = [FindingKind.LOST_WRITE] * (not is_expired) + [FindingKind.CORRUPT_BLOCK]
    assert [item.kind for item in judge.violations] == expected
    account = compute_block_accounting([get_status(judge)], (), True).reads
    assert (account.total, account.difference) == (2, 0)
    assert account.unchecked.get(UncheckedReason.REPLAY_LIMIT, 0) == 2 * is_expired


async def test_write_beyond_the_age_limit_is_counted(tmp_path, monkeypatch):
    monkeypatch.setattr(shard_judge, "MAX_REPLAY_RECORDS", 64)
    log = ScriptedLog()
    stamp = log.hosts[0].add_write(0, 0.1, 0.11, count=3)
    drop_first_host(log)
    add_generations(log, log.hosts[1:], 12)
    judge = await judge_log(log, 70, tmp_path)
    assert (judge.shard_judge.expired_write_count, judge.get_legal_stamps(0)) == (3, [stamp])


async def test_late_read_is_judged_although_its_writer_was_closed_during_the_call(tmp_path):
    log = ScriptedLog()
    dropped, other = log.hosts
    other.add_write(0, 0.01, 0.02)
    drop_first_host(log)
    log.add_control(RecordKind.WRITER_CLOSED, 11.5, dropped.writer)
    other.ship_records(13)
    dropped.add_read(0, ZEROS, 0.1, 12)
    judge = await judge_log(log, 14, tmp_path)
    assert list_violations(judge) == [(FindingKind.LOST_WRITE, 0, ZEROS)]


async def test_defect_of_a_file_stays_at_the_block_of_its_first_report(tmp_path):
    log = ScriptedLog()
    dropped, other = log.hosts
    dropped.add_read(1, FILE_NOT_FOUND, 0.1, 0.11)
    other.add_read(2, FILE_NOT_FOUND, 0.2, 0.21)
    drop_first_host(log)
    log.ship_records(11.5, 11.75)
    log.add_control(RecordKind.GENERATION, 12)
    other.add_read(3, FILE_NOT_FOUND, 12.5, 12.51)
    judge = await judge_log(log, 13, tmp_path)
    assert [item.address for item in judge.violations] == [2, 2]


async def test_block_of_a_late_write_is_changed_at_the_replay(tmp_path):
    """The audit reads the blocks again that have changed since its last generation."""
    log = ScriptedLog()
    log.hosts[0].add_write(1, 0.1, 0.11)
    log.hosts[1].add_write(2, 0.1, 0.11)
    drop_first_host(log)
    judge = (await judge_log(log, 12, tmp_path)).ordered.judge
    changed = judge.scan_addresses(np.array([0]), np.array([NO_KEY]), get_reference_time(12.5), 9)
    assert changed.tolist() == [1]


async def test_replays_are_spaced_under_load_and_not_after_it(tmp_path):
    log = ScriptedLog()
    writer, reader = log.hosts
    writer.add_write(0, 0.01, 0.02, count=4)
    reads = [reader.create_operation() for _ in range(4)]
    for address, read in enumerate(reads):
        reader.add_record(RecordKind.READ_ABANDONED, address, read, 0.1, 0.2)
    log.ship_records(0.25)
    lengths = []
    for address, seconds in enumerate([100, 102, 140, 142]):
        reader.add_record(RecordKind.READ_LATE, address, reads[address], 0.1, seconds)
        log.ship_records(seconds + 0.25)
        log.add_control(RecordKind.GENERATION, seconds + 0.5)
        log.ship_records(seconds + 1)
        lengths.append(sum(map(len, log.appends)))
    judge, counts = LogJudge(log.finish_log(144), tmp_path), []
    for length in np.diff([0, *lengths, len(judge.log)]):
        await judge.apply_records(length)
        counts.append((len(judge.violations), judge.ordered.counts.reads_not_replayed))
        judge.restore_checkpoint()
    assert counts == [(1, 0), (1, 1), (3, 0), (3, 1), (4, 0)]


def add_message(log, message_type, value, seconds):
    log.appends.append(encode_message(message_type, value, get_reference_time(seconds)))


def get_instant(seconds):
    return Instant(get_reference_time(seconds), 1)


@pytest.mark.parametrize(("write_end", "violated_count"), [(0.11, 1), (9.0, 0)])
async def test_replay_decides_the_observations_again(tmp_path, write_end, violated_count):
    """One copy lacks the write for seconds. Only its late outcome says that it had ended."""
    log, location = ScriptedLog(), LocatedExtent((0, 1, 2), version=1)
    dropped, other = log.hosts
    period = ObservationPeriod(0, True, get_instant(0.01), 2.0, 3)
    add_message(log, MessageType.OBSERVATION_PERIOD, period, 0.01)
    old_stamp = other.add_write(0, 0.02, 0.03)
    log.ship_records(0.05)
    stamp = dropped.add_write(0, 0.1, write_end)
    dropped.add_exchange(write_end + 0.1)
    for seconds in (1, 4, 5, 6):
        block = BlockObservation(0, location, (stamp, stamp, old_stamp), location)
        read = ReplicaObservation(get_reference_time(seconds), get_instant(seconds + 0.01), [block])
        add_message(log, MessageType.OBSERVATION, read, seconds + 0.01)
    time = get_reference_time(8)
    update = FaultUpdate(get_instant(8), [], FaultWatermark(time, time, {}))
    add_message(log, MessageType.FAULT_UPDATE, update, 8)
    log.add_control(RecordKind.HOST_DROPPED, 10, content=0)
    other.ship_records(11)
    record_count = len(concatenate_rows(log.appends))

    def count_violated(judge):
        accounts = sum_reports([build_report(judge.shard_judge.heal.checker)], 0)
        return accounts[AccountName.SAMPLED_WRITES].violated

    judge = LogJudge(log.finish_log(12), tmp_path)
    await judge.apply_records(record_count)
    assert count_violated(judge) == 0
    await judge.apply_records()
    assert count_violated(judge) == violated_count
