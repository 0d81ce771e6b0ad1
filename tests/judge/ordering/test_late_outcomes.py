"""Reads that only the late outcomes of a dropped host contradict, and legal ones beside them."""

import numpy as np
import pytest

from stamphunt.judge.ordering import hash_table
from stamphunt.judge.ordering.rows import concatenate_rows
from stamphunt.judge.results import UNFENCED_UNKNOWN, WRITE_OPEN
from stamphunt.model.findings import FindingKind
from stamphunt.model.records import RecordKind
from stamphunt.stamp.blocks import generate_block, identify_bytes
from stamphunt.stamp.pieces import BlockPiece
from tests.judge.ordering.test_ordered_judge import add_other_load, judge_log, list_violations
from tests.support.ordering_logs import LAYOUT, LogJudge, ScriptedLog


def create_log_with_old_writes(addresses):
    """Return a log with writes of `addresses` long before its end, and their stamps."""
    log = ScriptedLog()
    stamps = [log.hosts[1].add_write(address, 0.01, 0.02) for address in addresses]
    log.ship_records(0.025)
    add_other_load(log, log.hosts[1], 0.03)
    log.ship_records(0.05)
    return log, stamps


def drop_first_host(log):
    dropped, other = log.hosts
    dropped.add_exchange(0.5)
    other.ship_records(0.5)
    log.add_control(RecordKind.HOST_DROPPED, 10, content=0)
    other.ship_records(11)
    other.ship_records(11.25)


def mix_versions(address, first, second, offset):
    blocks = [generate_block(LAYOUT, address, stamp) for stamp in (first, second)]
    return blocks[0][:offset] + blocks[1][offset:]


@pytest.mark.parametrize("consistency", ["regular", "linearizable"])
async def test_read_of_an_old_version_after_a_late_acknowledgement_is_stale(tmp_path, consistency):
    log, old_stamps = create_log_with_old_writes([0, 1])
    dropped, other = log.hosts
    dropped.add_write(0, 0.1, 0.11)
    dropped.add_write(1, 0.1, 0.25)
    for address in (0, 1):
        other.add_read(address, old_stamps[address], 0.2, 0.21)
    drop_first_host(log)
    judge = await judge_log(log, 12, tmp_path, consistency)
    assert list_violations(judge) == [(FindingKind.LOST_WRITE, 0, old_stamps[0])]


@pytest.mark.parametrize(
    ("offset", "kind"), [(512, FindingKind.TORN_BLOCK), (1000, FindingKind.CORRUPT_BLOCK)]
)
async def test_mix_after_a_late_acknowledgement_is_reported(tmp_path, offset, kind):
    log, old_stamps = create_log_with_old_writes([0, 1])
    dropped, other = log.hosts
    dropped.add_read(1, old_stamps[1], 0.06, 0.07)
    new_stamps = [dropped.add_write(0, 0.1, 0.11), dropped.add_write(1, 0.1, 0.25)]
    for address in (0, 1):
        data = mix_versions(address, new_stamps[address], old_stamps[address], offset)
        other.add_read(address, 0, 0.2, 0.21, data=data)
    drop_first_host(log)
    judge = await judge_log(log, 12, tmp_path, "regular")
    assert [(item.kind, item.address) for item in judge.violations] == [(kind, 0)]


@pytest.mark.parametrize("reader_index", [0, 1])
async def test_old_version_after_a_late_read_of_an_unknown_write_is_reverted(
    tmp_path, reader_index
):
    log, [old_stamp] = create_log_with_old_writes([0])
    dropped, other = log.hosts
    unknown_stamp = other.add_record(RecordKind.WRITE_UNKNOWN, 0, other.plan_write(0), 0.06, 0.07)
    dropped.add_read(0, unknown_stamp, 0.1, 0.11)
    log.hosts[reader_index].add_read(0, old_stamp, 0.2, 0.21)
    drop_first_host(log)
    judge = await judge_log(log, 12, tmp_path, "linearizable")
    assert list_violations(judge) == [(FindingKind.REVERTED_WRITE, 0, old_stamp)]


async def apply_appends(log, directory):
    judge = LogJudge(concatenate_rows(log.appends), directory)
    await judge.apply_records()
    return judge


@pytest.mark.parametrize("end", ["closed_writer", "reboot"])
async def test_write_of_a_dropped_host_is_open_until_its_process_has_ended(tmp_path, end):
    log = ScriptedLog()
    dropped, other = log.hosts
    dropped.add_record(RecordKind.WRITE_STARTED, 0, dropped.plan_write(0), 0.1)
    dropped.plan_write(1)
    log.ship_records(0.25)
    drop_first_host(log)
    ordered = (await apply_appends(log, tmp_path / "dropped")).ordered
    assert ordered.judge.get_block_states(np.arange(2)).flags.tolist() == [WRITE_OPEN] * 2
    assert ordered.stage.get_status().operations_without_outcome == 2
    assert ordered.get_unsettled_writers().tolist() == [dropped.writer]

    if end == "reboot":
        dropped.timeline.spool_id += 1
        dropped.ship_records(12)
    else:
        log.add_control(RecordKind.WRITER_CLOSED, 12, dropped.writer)
    other.ship_records(12.5)
    ordered = (await judge_log(log, 13, tmp_path / "ended")).ordered
    assert ordered.judge.get_block_states(np.arange(2)).flags.tolist() == [UNFENCED_UNKNOWN] * 2
    assert ordered.stage.get_status().operations_without_outcome == 2


async def test_overwritten_version_is_retired_although_a_read_is_open(tmp_path):
    log = ScriptedLog()
    dropped, other = log.hosts
    dropped.add_write(0, 0.1, 0.11)
    last = other.add_write(0, 0.2, 0.21)
    drop_first_host(log)
    read = other.add_record(RecordKind.READ_BEGIN, 0, other.create_operation(), 11.3)
    other.ship_records(11.5)
    dropped.ship_records(11.5)
    log.add_control(RecordKind.GENERATION, 12)
    log.ship_records(12.5, 12.75)
    record_count = sum(map(len, log.appends))
    other.add_record(RecordKind.READ_RESULT, 0, read, 11.3, 12.8, content=last)
    judge = LogJudge(log.finish_log(13), tmp_path)
    await judge.apply_records(record_count)
    assert judge.get_legal_stamps(0) == [last]
    judge.restore_checkpoint()
    assert await judge.apply_records() == []
    assert judge.get_legal_stamps(0) == [last]


async def test_abandoned_reads_leave_the_stage_and_are_still_judged(tmp_path):
    log = ScriptedLog()
    writer, reader = log.hosts
    writer.add_write(0, 0.01, 0.02)
    reads = [reader.create_operation() for _ in range(300)]
    for read in reads:
        reader.add_record(RecordKind.READ_ABANDONED, 0, read, 0.1, 0.2)
    log.ship_records(0.25, 1000, 1000.25)
    operations = (await apply_appends(log, tmp_path / "early")).ordered.stage._arrays.operations
    assert len(hash_table.get_rows(operations)) == 300
    log.ship_records(3700, 3700.25)
    reader.add_record(RecordKind.READ_LATE, 0, reads[0], 0.1, 3701, content=0)
    judge = await judge_log(log, 3702, tmp_path / "late")
    assert len(hash_table.get_rows(judge.ordered.stage._arrays.operations)) == 0
    assert list_violations(judge) == [(FindingKind.LOST_WRITE, 0, 0)]


@pytest.mark.parametrize("consistency", ["regular", "linearizable"])
@pytest.mark.parametrize(("read_begin", "is_stale"), [(0.06, False), (0.3, True)])
async def test_late_piece_that_names_no_write_is_judged(
    tmp_path, consistency, read_begin, is_stale
):
    log, [old_stamp] = create_log_with_old_writes([0])
    dropped, other = log.hosts
    piece = BlockPiece(1016, generate_block(LAYOUT, 0, old_stamp)[1016:])
    dropped.add_read(0, 0, read_begin, read_begin + 0.01, data=piece)
    other.add_write(0, 0.1, 0.11)
    drop_first_host(log)
    judge = await judge_log(log, 12, tmp_path, consistency)
    assert [item.kind for item in judge.violations] == [FindingKind.CORRUPT_BLOCK] * is_stale


@pytest.mark.parametrize(("has_bytes", "expected_count"), [(True, 0), (False, 3)])
async def test_bytes_of_a_late_read_count_for_other_reads_of_the_mix(
    tmp_path, has_bytes, expected_count
):
    log, [old_stamp] = create_log_with_old_writes([0])
    dropped, other = log.hosts
    new_stamp = other.add_record(RecordKind.WRITE_UNKNOWN, 0, other.plan_write(0), 0.06, 0.07)
    data = mix_versions(0, new_stamp, old_stamp, 512)
    content = identify_bytes(LAYOUT, 0, data)
    dropped.add_read(0, content, 0.1, 0.11, data=data if has_bytes else None)
    for begin in (0.2, 0.3):
        other.add_read(0, content, begin, begin + 0.01)
    drop_first_host(log)
    judge = await judge_log(log, 12, tmp_path, "regular")
    assert (judge.violations, judge.ordered.counts.reads_assumed_mixed) == ([], expected_count)


@pytest.mark.parametrize(("other_begin", "expected_count"), [(None, 1), (0.2, 1), (12.2, 1)])
async def test_late_read_without_its_bytes_is_counted(tmp_path, other_begin, expected_count):
    """The other host reads the same mix at `other_begin`, and journals its bytes."""
    log, [old_stamp] = create_log_with_old_writes([0])
    dropped, other = log.hosts
    new_stamp = other.add_record(RecordKind.WRITE_UNKNOWN, 0, other.plan_write(0), 0.06, 0.07)
    data = mix_versions(0, new_stamp, old_stamp, 512)
    dropped.add_read(0, identify_bytes(LAYOUT, 0, data), 0.1, 0.11)
    if other_begin == 0.2:
        other.add_read(0, 0, 0.2, 0.21, data=data)
    drop_first_host(log)
    log.ship_records(11.5, 11.75, 12)
    log.add_control(RecordKind.GENERATION, 12.1)
    if other_begin == 12.2:
        other.add_read(0, 0, 12.2, 12.21, data=data)
    judge = await judge_log(log, 13, tmp_path, "regular")
    assert (judge.violations, judge.ordered.counts.reads_assumed_mixed) == ([], expected_count)


@pytest.mark.parametrize("has_checkpoints", [False, True])
@pytest.mark.parametrize("read_end", [11.9, 14.0])
@pytest.mark.parametrize("consistency", ["regular", "linearizable"])
async def test_stale_read_that_is_open_at_a_late_acknowledgement_is_reported(
    tmp_path, consistency, read_end, has_checkpoints
):
    """The results follow the generation in the log. Only the read of block 0 is illegal."""
    log, old_stamps = create_log_with_old_writes([0, 1, 2])
    dropped, other = log.hosts
    dropped.add_write(0, 0.1, 0.11)
    dropped.add_write(1, 0.1, 0.25)
    contents = [*old_stamps[:2], dropped.add_write(2, 0.1, 0.11)]
    reads = [
        other.add_record(RecordKind.READ_BEGIN, address, other.create_operation(), 0.2)
        for address in range(3)
    ]
    drop_first_host(log)
    log.ship_records(11.5, 11.75)
    log.add_control(RecordKind.GENERATION, 12)
    if read_end > 12:
        log.ship_records(12.5, 12.75)
    for address, (read, content) in enumerate(zip(reads, contents, strict=True)):
        other.add_record(RecordKind.READ_RESULT, address, read, 0.2, read_end, content=content)
        other.add_write(address, read_end + 0.1, read_end + 0.2)
    judge = LogJudge(log.finish_log(15), tmp_path, consistency)
    if has_checkpoints:
        await judge.apply_records(len(judge.log) - 100)
        for _ in range(50):
            judge.restore_checkpoint()
            await judge.apply_records(2)
    await judge.apply_records()
    assert list_violations(judge) == [(FindingKind.LOST_WRITE, 0, old_stamps[0])]
    assert judge.ordered.counts.reads_judged == 3
    assert not len(judge.ordered.stage.late_outcomes)


async def test_read_between_a_late_acknowledgement_and_its_replay_is_judged(tmp_path):
    log = ScriptedLog()
    dropped, other = log.hosts
    overwritten = dropped.add_write(0, 0.1, 0.11)
    other.add_write(0, 0.2, 0.21)
    drop_first_host(log)
    log.ship_records(11.5)
    read = other.add_record(RecordKind.READ_BEGIN, 0, other.create_operation(), 11.6)
    log.ship_records(11.75)
    log.add_control(RecordKind.GENERATION, 12)
    log.ship_records(12.5, 12.75)
    other.add_record(RecordKind.READ_RESULT, 0, read, 11.6, 12.8, content=overwritten)
    judge = await judge_log(log, 13, tmp_path, "regular")
    assert list_violations(judge) == [(FindingKind.LOST_WRITE, 0, overwritten)]


async def test_read_that_both_judges_reject_is_one_violation(tmp_path):
    log, [old_stamp] = create_log_with_old_writes([0])
    dropped, other = log.hosts
    other.add_read(0, dropped.add_write(0, 0.1, 0.11), 0.2, 0.21)
    other.add_read(0, old_stamp, 0.3, 0.31)
    drop_first_host(log)
    judge = await judge_log(log, 12, tmp_path, "linearizable")
    assert len(judge.violations) == 1


@pytest.mark.parametrize(("appended_at", "replay_count"), [(0.9, 0), (2, 1)])
async def test_write_of_a_descheduled_client_is_replayed_only_if_it_is_a_second_late(
    tmp_path, appended_at, replay_count
):
    log = ScriptedLog()
    writer, reader = log.hosts
    stamp = writer.plan_write(0)
    writer.add_record(RecordKind.WRITE_STARTED, 0, stamp, 0.1, 0.1)
    log.ship_records(0.25, appended_at)
    writer.add_write(0, 0.1, 0.11, stamp)
    reader.add_read(0, 0, appended_at + 0.1, appended_at + 0.11)
    judge = await judge_log(log, 3, tmp_path)
    assert list_violations(judge) == [(FindingKind.LOST_WRITE, 0, 0)]
    assert judge.shard_judge.replay_count == replay_count
