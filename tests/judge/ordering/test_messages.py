"""Messages pass through the ordering stage, and change nothing for the operations around them."""

import pytest

from stamphunt.archive.export import ShardExporter
from stamphunt.findings.pair_set import PairSet
from stamphunt.judge.operation_index.operations import OperationFinder
from stamphunt.model.findings import FindingKind
from stamphunt.model.messages import MessageType, encode_message
from stamphunt.model.records import RecordKind
from tests.support.ordering_logs import LAYOUT, LogJudge, ScriptedLog, get_reference_time

VALUES = ["before", "x" * 5000, "after"]


def create_log(values):
    """Return a log with two writes and a stale read, each before a value, and the stamps."""
    log, stamps, remaining = ScriptedLog(), [], list(values)
    for seconds in (1.0, 2.0, 3.0):
        if seconds < 3:
            stamps.append(log.hosts[0].add_write(5, seconds - 0.5, seconds - 0.4))
        else:
            log.hosts[1].add_read(5, stamps[0], 2.5, 2.6)
        log.ship_records(seconds)
        if remaining:
            log.appends.append(encode_message(MessageType.FAULT_UPDATE, remaining.pop(0)))
    return log.finish_log(4.0), stamps


def record_messages(judge, received):
    def consume_message(message):
        received.append((message.decode_value(str), judge.get_legal_stamps(5), *message[2:]))
        return []

    judge.ordered.message_consumers = [consume_message]


@pytest.mark.parametrize("chunk_length", [1, 7, 100])
async def test_messages_arrive_in_order_whatever_the_chunks_and_checkpoints(tmp_path, chunk_length):
    records, stamps = create_log(VALUES)
    whole, expected = LogJudge(records, tmp_path / "whole"), []
    record_messages(whole, expected)
    await whole.apply_records()
    assert [item[0] for item in expected] == VALUES
    assert [item[1] for item in expected[:2]] == [stamps[:1], stamps[1:]]
    assert [item.kind for item in whole.violations] == [FindingKind.LOST_WRITE]

    divided, received = LogJudge(records, tmp_path / "divided"), []
    while divided.ordered.stage.log_position < len(records):
        record_messages(divided, received)
        await divided.apply_records(chunk_length)
        divided.restore_checkpoint()
    assert received == expected


async def test_message_with_a_reference_time_follows_calls_that_are_journaled_later(tmp_path):
    log = ScriptedLog()
    stamp = log.hosts[0].add_write(5, 0.1, 0.2)
    log.appends.append(encode_message(MessageType.FAULT_UPDATE, "read", get_reference_time(0.3)))
    judge, received = LogJudge(log.finish_log(1.0), tmp_path), []
    record_messages(judge, received)
    await judge.apply_records()
    assert [item[:2] for item in received] == [("read", [stamp])]


async def test_export_and_explain_skip_messages(tmp_path):
    results = []
    for values in (VALUES, []):
        records, stamps = create_log(values)
        judge = LogJudge(records, tmp_path / str(len(values)))
        finder = OperationFinder(judge.create_reader(len(records)))
        operations = await finder.find_evidence(5, stamps, len(records))
        text = b"".join(ShardExporter(LAYOUT, PairSet()).format_records(records))
        results.append((text, [item.timing for item in operations]))
    assert results[0] == results[1]
    assert results[0][0].count(b"\n") == 6
    assert len(results[0][1]) == 3


@pytest.mark.parametrize("chunk_length", [1, 1000])
async def test_message_with_a_reference_time_follows_the_begin_of_a_running_write(
    tmp_path, chunk_length
):
    log = ScriptedLog()
    stamp = log.hosts[0].add_write(5, 0.1, 0.4)
    log.appends.append(encode_message(MessageType.FAULT_UPDATE, "read", get_reference_time(0.3)))
    records = log.finish_log(1.0)
    judge, received = LogJudge(records, tmp_path), []
    record_messages(judge, received)
    while judge.ordered.stage.log_position < len(records):
        await judge.apply_records(chunk_length)
    assert [item[:2] for item in received] == [("read", [0, stamp])]


@pytest.mark.parametrize("is_stale", [False, True])
async def test_message_does_not_make_a_read_concurrent_with_the_previous_write(tmp_path, is_stale):
    """The reference time is between the lower bound of the read and the upper one of the write."""
    log = ScriptedLog()
    old, new = log.hosts[0].add_write(5, 0.1, 0.2), log.hosts[0].add_write(5, 0.25, 0.3)
    log.hosts[0].add_read(5, old if is_stale else new, 0.300001, 0.4)
    log.appends.append(encode_message(MessageType.FAULT_UPDATE, "read", get_reference_time(0.3)))
    judge = LogJudge(log.finish_log(1.0), tmp_path)
    record_messages(judge, [])
    await judge.apply_records()
    assert [item.kind for item in judge.violations] == [FindingKind.LOST_WRITE] * is_stale


async def test_message_does_not_make_two_writes_of_one_host_concurrent(tmp_path):
    log = ScriptedLog()
    old = log.hosts[0].add_write(5, 0.25, 0.3)
    log.hosts[0].add_write(5, 0.300001, 0.4)
    log.hosts[0].add_read(5, old, 0.5, 0.6)
    log.appends.append(encode_message(MessageType.FAULT_UPDATE, "read", get_reference_time(0.3)))
    judge = LogJudge(log.finish_log(1.0), tmp_path)
    record_messages(judge, [])
    await judge.apply_records()
    assert [item.kind for item in judge.violations] == [FindingKind.LOST_WRITE]


@pytest.mark.parametrize("chunk_length", [1, 7, 1000])
async def test_messages_wait_in_order_for_the_begin_of_a_write(tmp_path, chunk_length):
    """The watermark passes both messages before it passes the event that releases the begin."""
    log = ScriptedLog()
    host = log.hosts[0]
    old, new = host.add_write(5, 0.25, 0.3), host.plan_write(5)
    log.appends.append(encode_message(MessageType.OBSERVATION, VALUES[1], get_reference_time(0.3)))
    log.appends.append(encode_message(MessageType.FAULT_UPDATE, VALUES[2]))
    host.add_record(RecordKind.WRITE_STARTED, 5, new, 0.300001, 0.5)
    host.ship_records(0.55)
    for seconds in 0.4, 0.6:
        log.hosts[1].ship_records(seconds)
    host.add_write(5, 0.300001, 0.7, new)
    records = log.finish_log(1.0)
    judge, received = LogJudge(records, tmp_path), []
    while judge.ordered.stage.log_position < len(records):
        record_messages(judge, received)
        await judge.apply_records(chunk_length)
        judge.restore_checkpoint()
    assert [item[:2] for item in received] == [(value, [old, new]) for value in VALUES[1:]]
    assert judge.get_legal_stamps(5) == [new]
