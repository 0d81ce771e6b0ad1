"""Under `regular`, a dropped host's read returns another legal content than the other reads."""

import pytest

from stamphunt.judge.results import ContentChange
from stamphunt.model.records import RecordKind
from tests.judge.ordering.test_slow_path import create_log_with_old_writes, drop_first_host
from tests.support.ordering_logs import LogJudge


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
    events = [item async for part in judge.ordered.apply_records(judge.log) for item in part]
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


@pytest.mark.parametrize(
    "is_host_dropped",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the write erases the last read"
            ),
        ),
    ],
)
async def test_content_change_is_found_if_a_write_precedes_the_late_read(tmp_path, is_host_dropped):
    reads = [(1, True, 0.1), (0, False, 0.2)]
    assert await list_content_changes(tmp_path, reads, is_host_dropped, write=(0.3, 0.31)) == [
        False
    ]
