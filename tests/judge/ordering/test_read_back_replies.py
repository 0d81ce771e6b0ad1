"""A reply of the read-back is journaled after its read, and must not cause a false finding."""

import pytest

from stamphunt.judge.results import ReadBackReplies
from stamphunt.model.findings import FindingKind
from stamphunt.model.messages import MessageType, encode_message
from stamphunt.model.records import RecordKind
from tests.support.ordering_logs import LogJudge, ScriptedLog, get_reference_time


def add_unknown_write(host, seconds):
    stamp = host.plan_write(0)
    host.add_record(RecordKind.WRITE_STARTED, 0, stamp, seconds, seconds)
    return host.add_record(RecordKind.WRITE_UNKNOWN, 0, stamp, seconds, seconds + 0.1)


def add_reply(log, stamp, start_seconds):
    replies = ReadBackReplies(get_reference_time(start_seconds), [0], [stamp])
    log.appends.append(encode_message(MessageType.READ_BACK_REPLIES, replies))


@pytest.mark.parametrize("message_count", [1, 2])
async def test_reply_makes_older_content_illegal(tmp_path, message_count):
    log = ScriptedLog()
    stamp = add_unknown_write(log.hosts[0], 0.1)
    log.ship_records(1, 2)
    for _ in range(message_count):
        add_reply(log, stamp, 1.5)
    log.ship_records(3)
    log.hosts[1].add_read(0, 0, 3.1, 3.2)
    judge = LogJudge(log.finish_log(4), tmp_path)
    assert [item.kind for item in await judge.apply_records()] == [FindingKind.REVERTED_WRITE]
    assert (judge.ordered.counts.reads_judged, judge.ordered.counts.reads_abandoned) == (1, 0)
    judge.restore_checkpoint()
    assert judge.get_legal_stamps(0) == [stamp]


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("event", ["write", "read"])
async def test_reply_is_ignored_after_a_newer_event(tmp_path, event, is_late):
    """The read-back gets `first`. Another write lands before that reply is journaled."""
    log = ScriptedLog()
    host, other = log.hosts
    first = add_unknown_write(other, 0.1)
    second = add_unknown_write(other, 0.3) if event == "read" else host.plan_write(0)
    log.ship_records(1)
    if event == "read":
        host.add_read(0, second, 1.6, 1.7)
    else:
        host.add_write(0, 1.6, 1.7, second)
    if is_late:
        log.add_control(RecordKind.HOST_DROPPED, 1.2, content=0)
    else:
        host.ship_records(2)
    other.ship_records(2)
    add_reply(log, first, 1.5)
    other.ship_records(3)
    log.ship_records(4)
    other.add_read(0, second, 4.1, 4.2)
    judge = LogJudge(log.finish_log(5), tmp_path)
    assert await judge.apply_records() == []
    assert judge.get_legal_stamps(0) == sorted([first, second])
