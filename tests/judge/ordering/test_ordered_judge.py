"""Histories with known true times. The round trip is 2 ms unless a test says otherwise."""

import itertools

import numpy as np
import pytest

from stamphunt.archive.export import ShardExporter, find_corrections
from stamphunt.findings.pair_set import PairSet
from stamphunt.judge.operation_index.operations import OperationFinder
from stamphunt.judge.ordering.proof import compute_order_proof
from stamphunt.judge.ordering.rows import concatenate_rows
from stamphunt.model.findings import FindingKind
from stamphunt.model.histogram import get_percentile_ms
from stamphunt.model.records import RecordKind
from stamphunt.stamp.blocks import generate_block
from tests.support.ordering_logs import LAYOUT, LogJudge, ScriptedLog


async def judge_log(log, seconds, directory, consistency="linearizable"):
    judge = LogJudge(log.finish_log(seconds), directory, consistency)
    await judge.apply_records()
    return judge


def list_violations(judge):
    return [(item.kind, item.address, item.content) for item in judge.violations]


def add_other_load(log, host, seconds, write_count=30_000):
    """Fill many pages of the log with writes of other blocks."""
    for index in range(write_count):
        stamp = host.add_record(RecordKind.WRITE_INTENT, 1000 + index, host.create_operation())
        host.add_write(1000 + index, seconds, seconds + 0.001, stamp)
    log.ship_records(seconds + 0.01)


@pytest.mark.parametrize(
    ("round_trip", "reader_index", "gap", "basis"),
    [
        (0.002, 1, 0.0020, None),
        (0.002, 1, 0.0022, "estimated_bounds"),
        (0.002, 1, 0.6, "causal_bounds"),
        (0.002, 0, 1e-8, "same_clock"),
        (0.002, 0, -1e-8, None),
        (0.0, 1, 1e-8, "estimated_bounds"),
        (0.0, 1, 0.0, None),
    ],
)
async def test_a_stale_read_is_reported_if_its_order_is_proven(
    tmp_path, round_trip, reader_index, gap, basis
):
    log = ScriptedLog(round_trip_seconds=round_trip)
    stamp = log.hosts[0].add_write(5, 0.1, 0.11, count=3)
    times = [0.25, 0.5, 0.75]
    log.ship_records(*(seconds for seconds in times if seconds < 0.11 + gap))
    read = log.hosts[reader_index].add_read(6, 0, 0.11 + gap, 0.12 + gap)
    log.ship_records(*(seconds for seconds in times if seconds > 0.11 + gap))
    judge = await judge_log(log, 1.0, tmp_path)
    assert list_violations(judge) == ([(FindingKind.LOST_WRITE, 6, 0)] if basis else [])

    finder = OperationFinder(judge.create_reader(len(judge.log)))
    operations = await finder.find_evidence(6, [stamp], len(judge.log))
    assert [(item.first_block, item.block_count) for item in operations] == [(5, 3), (6, 1)]
    proof = compute_order_proof(operations, [0, stamp, read])
    assert (proof and proof.basis) == basis
    assert proof is None or 0 < proof.margin_seconds <= gap + 1e-9
    histogram = judge.ordered.stage.get_status().blind_interval_histogram
    assert get_percentile_ms(histogram, 50) == pytest.approx(round_trip * 1000, rel=0.1, abs=0.002)


async def test_back_to_back_writes_are_ordered_unless_another_host_overlaps(tmp_path):
    log = ScriptedLog()
    host, other = log.hosts
    first = host.add_write(7, 0.1, 0.1001, count=2)
    second = host.add_write(8, 0.100_101, 0.1002)
    third = host.add_write(7, 0.100_201, 0.1003)
    overlapping = other.add_write(7, 0.0995, 0.0996)
    judge = await judge_log(log, 0.25, tmp_path)
    assert judge.get_legal_stamps(8) == [second]
    assert judge.get_legal_stamps(7) == [first, third, overlapping]


async def test_a_request_may_cover_several_regions_of_one_shard(tmp_path):
    log = ScriptedLog()
    host = log.hosts[0]
    stamp = host.create_operation()
    for kind in (RecordKind.WRITE_INTENT, RecordKind.WRITE_STARTED):
        for address in (510, 512):
            host.add_record(kind, address, stamp, 0.1, count=2)
    for address in range(510, 514):
        host.add_write(address, 0.1, 0.11, stamp)
    judge = await judge_log(log, 0.25, tmp_path)
    assert [judge.get_legal_stamps(address) for address in range(510, 514)] == [[stamp]] * 4


async def test_a_running_call_does_not_stop_the_judge(tmp_path):
    log = ScriptedLog()
    writer, reader = log.hosts
    stamp = writer.add_record(RecordKind.WRITE_STARTED, 1, writer.plan_write(1), 0.1)
    reader.add_read(1, stamp, 0.2, 0.21)
    reader.add_read(2, writer.plan_write(2), 0.2, 0.21)  # planned, and not issued
    log.ship_records(0.25, 0.5)
    record_count = sum(map(len, log.appends))
    judge = LogJudge(log.finish_log(0.75), tmp_path)
    [violation] = await judge.apply_records(record_count)
    assert (violation.kind, violation.address) == (FindingKind.FOREIGN_BLOCK, 2)
    assert judge.ordered.get_unsettled_writers().tolist() == [writer.writer]


@pytest.mark.parametrize("delay", [0.3, 100.0])
@pytest.mark.parametrize("consistency", ["regular", "linearizable"])
async def test_a_read_that_returns_after_its_timeout_is_judged(tmp_path, delay, consistency):
    log = ScriptedLog()
    writer, reader = log.hosts
    stamps = [writer.add_write(address, 0.1, 0.11) for address in range(4)]
    add_other_load(log, writer, 0.2)
    reads = [reader.create_operation() for _ in stamps]
    for address, read in enumerate(reads):
        reader.add_record(RecordKind.READ_ABANDONED, address, read, 0.3, 0.5)
    log.ship_records(0.6)
    later_stamps = [writer.add_write(address, 0.65, 0.66) for address in range(4)]
    log.ship_records(0.7)
    corrupt = bytearray(generate_block(LAYOUT, 3, stamps[3]))
    corrupt[100:400] = bytes(range(1, 151)) * 2
    results = [{"content": item} for item in (0, stamps[1], later_stamps[2])]
    for address, result in enumerate([*results, {"data": bytes(corrupt)}]):
        reader.add_record(RecordKind.READ_LATE, address, reads[address], 0.3, 0.5 + delay, **result)
    judge = await judge_log(log, 1 + delay, tmp_path, consistency)
    assert [(item.kind, item.address) for item in judge.violations] == [
        (FindingKind.LOST_WRITE, 0),
        (FindingKind.CORRUPT_BLOCK, 3),
    ]
    assert judge.violations[1].found_bytes == corrupt
    assert judge.ordered.counts.reads_judged == 4
    invalid_reads = PairSet()
    invalid_reads.add(np.array([3]), np.array([judge.violations[1].log_position]))
    exporter = ShardExporter(LAYOUT, invalid_reads, find_corrections(LAYOUT, [judge.log]))
    text = b"".join(exporter.format_records(judge.log))
    assert text.count(b'"ok", "f": "read"') == 4


async def test_the_outcomes_of_a_dropped_host_are_judged_at_their_true_times(tmp_path):
    log = ScriptedLog()
    dropped, other = log.hosts
    old = other.add_write(2, 0.01, 0.02)
    add_other_load(log, other, 0.03)
    dropped.add_write(1, 0.1, 0.11)
    other.add_read(1, 0, 0.2, 0.21)
    other.add_write(2, 0.1, 0.11)
    dropped.add_read(2, old, 0.05, 0.06)  # legal, although it is journaled much later
    dropped.add_read(2, 0, 0.05, 0.06)
    dropped.add_write(3, 0.1, 0.11)
    last = other.add_write(3, 0.2, 0.21)
    dropped.add_record(RecordKind.WRITE_NOT_ISSUED, 4, dropped.plan_write(4))
    dropped.add_exchange(0.25)
    other.ship_records(0.25)
    log.add_control(RecordKind.HOST_DROPPED, 10, content=0)
    other.ship_records(11)
    other.ship_records(11.25)
    record_count = sum(map(len, log.appends))

    judge = LogJudge(log.finish_log(12), tmp_path)
    assert await judge.apply_records(record_count) == []
    assert judge.ordered.stage.get_status().without_outcome_by_host == {0: 3}
    assert [len(judge.get_legal_stamps(address)) for address in (3, 4)] == [2, 2]
    await judge.apply_records()
    assert sorted(list_violations(judge)) == [
        (FindingKind.LOST_WRITE, block, 0) for block in (1, 2)
    ]
    assert [judge.get_legal_stamps(address) for address in (3, 4)] == [[last], [0]]
    assert judge.ordered.stage.get_status().operations_without_outcome == 0
    assert judge.ordered.counts.writes_unknown == 0


@pytest.mark.parametrize("cause", ["reboot", "closed_writer"])
async def test_a_write_whose_outcome_is_lost_may_have_been_issued(tmp_path, cause):
    log = ScriptedLog()
    writer, reader = log.hosts
    stamp = writer.plan_write(1, count=2)
    reader.add_read(1, stamp, 0.1, 0.11)
    if cause == "reboot":
        writer.timeline.spool_id += 1
    else:
        log.add_control(RecordKind.WRITER_CLOSED, 0.2, writer.writer)
    log.ship_records(0.25, 0.5)
    judge = await judge_log(log, 0.75, tmp_path)
    assert judge.violations == []
    assert judge.get_legal_stamps(2) == [0, stamp]
    assert judge.ordered.stage.get_status().operations_without_outcome == 2


async def test_closing_a_writer_ends_exactly_the_writes_that_it_has_planned(tmp_path):
    log = ScriptedLog()
    closed, live = log.hosts
    live.plan_write(1)
    log.add_control(RecordKind.WRITER_CLOSED, 0.1, max(closed.writer, live.writer) + 1)
    stamp = closed.plan_write(2)
    log.add_control(RecordKind.WRITER_CLOSED, 0.2, closed.writer)
    log.ship_records(0.25, 0.5, 0.75)
    judge = LogJudge(concatenate_rows(log.appends), tmp_path, "linearizable")
    await judge.apply_records()
    assert [judge.get_legal_stamps(address) for address in (1, 2)] == [[0], [0, stamp]]


async def test_a_missing_outcome_is_lost_history(tmp_path):
    log = ScriptedLog()
    writer, reader = log.hosts
    stamp = writer.add_write(1, 0.1, 0.11)
    writer.buffer.take_records()
    writer.add_write(2, 0.12, 0.13)
    reader.add_read(1, stamp, 0.14, 0.15)
    log.ship_records(0.25)
    judge = await judge_log(log, 0.5, tmp_path)
    assert judge.ordered.judge.history_lost
    assert judge.violations == []


async def test_lost_records_at_any_position_cause_no_finding(tmp_path):
    log = ScriptedLog()
    writer, reader = log.hosts
    for seconds in (0.1, 0.3, 0.5):
        reader.add_read(1, writer.add_write(1, seconds, seconds + 0.01), seconds, seconds + 0.05)
        log.ship_records(seconds + 0.1)
    records = log.finish_log(1)
    for start, end in itertools.combinations(range(0, len(records), 2), 2):
        judge = LogJudge(records, tmp_path)
        await judge.apply_records(start)
        judge.ordered.skip_gap(end)
        assert await judge.apply_records() == []
        assert judge.ordered.judge.history_lost


async def test_bounds_across_missed_exchanges_count_as_wide(tmp_path):
    log = ScriptedLog(host_count=1)
    log.hosts[0].add_write(1, 0.1, 0.11, count=3)
    log.ship_records(0.25)
    log.hosts[0].add_write(1, 0.3, 0.31)
    status = (await judge_log(log, 121.0, tmp_path)).ordered.stage.get_status()
    assert (status.operations_with_narrow_bounds, status.operations_with_wide_bounds) == (3, 1)
