"""Under `regular`, a dropped host's read returns another legal content than the other reads."""

from unittest import mock

import pytest

from stamphunt.judge.results import ContentChange, Violation
from stamphunt.model.content import ZEROS
from stamphunt.model.records import RecordKind
from tests.judge.ordering.test_late_outcomes import create_log_with_old_writes, drop_first_host
from tests.judge.ordering.test_ordered_judge import add_other_load
from tests.support.ordering_logs import LogJudge, ScriptedLog


async def list_content_changes(directory, reads, is_host_dropped, fence_seconds=0.08, write=None):
    """`reads` has (host index, whether it returns the unknown write, begin seconds).

    `write` has the begin and end seconds of another write of the block.
    """
    log, [old_stamp] = create_log_with_old_writes([0])
    writer = log.hosts[1]
    unknown_stamp = writer.add_record(RecordKind.WRITE_UNKNOWN, 0, writer.plan_write(0), 0.06, 0.07)
    if fence_seconds:
        writer.add_record(RecordKind.WRITE_FENCED, 0, unknown_stamp, 0.06, fence_seconds)

    def add_reads(selected_reads):
        for host_index, is_applied, begin in selected_reads:
            stamp = unknown_stamp if is_applied else old_stamp
            log.hosts[host_index].add_read(0, stamp, begin, begin + 0.01)

    add_reads(read for read in reads if read[2] < 12)
    if write:
        writer.add_write(0, *write)
    if is_host_dropped:
        drop_first_host(log)
    else:
        log.ship_records(0.5)
    log.ship_records(11.5, 11.75, 12)
    log.add_control(RecordKind.GENERATION, 12.1)
    add_reads(read for read in reads if read[2] > 12)
    judge = LogJudge(log.finish_log(13), directory, "regular")
    await judge.apply_records()
    events = judge.events
    assert all(isinstance(event, ContentChange) for event in events), events
    return [event.is_unacknowledged for event in events]


@pytest.mark.parametrize("is_host_dropped", [False, True])
@pytest.mark.parametrize(
    ("reads", "fence_seconds", "expected"),
    [
        ([(1, True, 0.1), (0, False, 0.2)], 0.08, [False]),
        ([(1, False, 0.1), (0, True, 0.2)], 0.08, [True]),
        ([(0, True, 0.1), (0, False, 0.2), (0, False, 0.3)], 0.08, [False]),
        ([(1, True, 0.1), (0, True, 0.2)], 0.08, []),
        ([(1, True, 0.1), (0, False, 0.2)], 0.15, []),
        ([(0, True, 0.1), (1, False, 0.2)], 0.15, []),
        ([(1, True, 0.1), (0, False, 0.2)], None, []),
    ],
)
async def test_late_read_shows_a_content_change_after_the_fence(
    tmp_path, is_host_dropped, reads, fence_seconds, expected
):
    assert await list_content_changes(tmp_path, reads, is_host_dropped, fence_seconds) == expected


@pytest.mark.parametrize("is_host_dropped", [False, True])
async def test_late_read_is_compared_with_a_read_before_its_arrival(tmp_path, is_host_dropped):
    assert await list_content_changes(tmp_path, [(0, True, 0.1), (1, False, 0.2)], is_host_dropped)


@pytest.mark.parametrize("is_host_dropped", [False, True])
@pytest.mark.parametrize(
    ("reads", "fence_seconds", "expected"),
    [
        ([(0, True, 0.1), (1, False, 12.5)], 0.08, [False]),
        ([(0, False, 0.1), (1, True, 12.5)], 0.08, [True]),
        ([(1, False, 0.1), (0, True, 0.2), (1, True, 12.5)], 0.08, [True]),
        ([(0, True, 0.1), (1, True, 12.5)], 0.08, []),
        ([(0, False, 0.1), (1, False, 12.5)], 0.08, []),
        ([(0, True, 0.1), (1, False, 12.5)], 0.15, []),
        ([(0, True, 0.1), (1, False, 12.5)], None, []),
    ],
)
async def test_late_read_is_compared_with_a_read_after_its_arrival(
    tmp_path, is_host_dropped, reads, fence_seconds, expected
):
    assert await list_content_changes(tmp_path, reads, is_host_dropped, fence_seconds) == expected


@pytest.mark.parametrize("is_host_dropped", [False, True])
@pytest.mark.parametrize(
    ("reads", "fence_seconds", "write", "expected"),
    [
        ([(1, True, 0.1), (0, False, 0.2)], 0.08, (0.3, 0.31), [False]),
        ([(0, False, 0.1), (1, True, 0.2)], 0.08, (0.3, 0.31), [True]),
        ([(0, True, 0.1), (0, False, 0.2), (0, False, 0.25)], 0.08, (0.3, 0.31), [False]),
        ([(1, True, 0.1), (0, True, 0.2)], 0.08, (0.3, 0.31), []),
        ([(1, True, 0.1), (0, False, 0.2)], 0.15, (0.3, 0.31), []),
        ([(1, True, 0.1), (0, False, 0.2)], 0.35, (0.3, 0.31), []),
        ([(1, True, 0.1), (0, False, 0.2)], None, (0.3, 0.31), []),
        ([(1, True, 0.1), (0, False, 0.2)], 0.08, (0.09, 0.31), []),
        ([(1, True, 0.1), (0, False, 0.2)], 0.08, (0.205, 0.31), []),
    ],
)
async def test_late_read_is_compared_although_a_write_precedes_its_arrival(
    tmp_path, is_host_dropped, reads, fence_seconds, write, expected
):
    changes = await list_content_changes(tmp_path, reads, is_host_dropped, fence_seconds, write)
    assert changes == expected


@pytest.mark.parametrize("is_writer_fenced", [False, True])
async def test_write_without_an_outcome_excuses_the_change_of_a_late_read(
    tmp_path, is_writer_fenced
):
    log = ScriptedLog(host_count=3)
    dropped, other, lost = log.hosts
    unknown_stamp = other.add_record(RecordKind.WRITE_UNKNOWN, 0, other.plan_write(0), 0.01, 0.02)
    other.add_record(RecordKind.WRITE_FENCED, 0, unknown_stamp, 0.01, 0.03)
    log.ship_records(0.04)
    add_other_load(log, other, 0.045)
    log.ship_records(0.05)
    lost.plan_write(0)  # in a page that has no other record of the block
    log.hosts.remove(lost)
    add_other_load(log, other, 0.06)
    log.ship_records(0.08)
    other.add_read(0, unknown_stamp, 0.1, 0.11)
    dropped.add_read(0, ZEROS, 0.2, 0.21)
    log.add_control(RecordKind.HOST_DROPPED, 0.3, content=2)
    if is_writer_fenced:
        log.add_control(RecordKind.WRITER_FENCED, 0.4, content=lost.writer)
    drop_first_host(log)
    other.add_write(0, 11.3, 11.31)
    log.ship_records(11.5, 11.75, 12)
    judge = LogJudge(log.finish_log(13), tmp_path, "regular")
    await judge.apply_records()
    assert judge.events == []


async def test_lost_write_in_a_late_read_is_not_also_a_content_change(tmp_path):
    log, [stamp] = create_log_with_old_writes([0])
    log.hosts[1].add_read(0, stamp, 0.1, 0.11)
    log.hosts[0].add_read(0, ZEROS, 0.2, 0.21)
    log.hosts[1].add_write(0, 0.3, 0.31)
    drop_first_host(log)
    judge = LogJudge(log.finish_log(13), tmp_path, "regular")
    await judge.apply_records()
    events = judge.events
    assert [type(event) for event in events] == [Violation]


async def test_late_read_of_a_rewritten_block_is_compared_after_a_writer_fence(tmp_path):
    def drop_host_and_fence_a_writer(log, drop_host=drop_first_host):
        drop_host(log)
        log.add_control(RecordKind.WRITER_FENCED, 11.3, content=9)

    reads = [(1, True, 0.1), (0, False, 0.2)]
    with mock.patch(f"{__name__}.drop_first_host", drop_host_and_fence_a_writer):
        assert await list_content_changes(tmp_path, reads, True, write=(0.3, 0.31)) == [False]
