"""Writes that no summary covers are as large a share of the account as of all writes."""

import numpy as np
import pytest

from stamphunt.judge.heal.checker import WRITE_DTYPE
from stamphunt.judge.heal.records import BlockObservation, MatchSummary
from tests.support.heal_logs import ADDRESS, LOCATION, NEW, OLD, HealLog, convert_time


def add_writes(log, seconds, log_positions):
    writes = np.zeros(len(log_positions), WRITE_DTYPE)
    writes["address"] = writes["log_position"] = log_positions
    writes["position"], writes["is_acknowledged"] = convert_time(seconds), True
    log.apply_record(writes)


@pytest.mark.parametrize("unread_count", [1, 100, 9000])
def test_writes_beyond_the_last_summary_count_at_the_mean_sample_rate(unread_count):
    log, sampled_count = HealLog(), 100
    add_writes(log, 1, range(1000))
    log.observe(2, summary=MatchSummary(0, 1000, 1.0, unsampled=[*range(sampled_count, 1000)]))
    add_writes(log, 3, range(1000, 1000 + unread_count))
    expected = {"met": sampled_count, "not_read": max(unread_count // 10, 1)}
    assert log.finish() == {"sampled_writes": expected}


def test_deferred_writes_are_in_the_sample_and_count_in_full():
    log = HealLog()
    add_writes(log, 1, range(1000))
    log.observe(2, summary=MatchSummary(0, 1000, 1.0, [*range(100, 1000)], deferred=[*range(50)]))
    assert log.finish() == {"sampled_writes": {"met": 50, "not_read": 50}}


def test_all_writes_count_if_no_observer_has_run():
    log = HealLog()
    add_writes(log, 1, range(1000))
    assert log.finish() == {"sampled_writes": {"not_read": 1000}}


def test_write_that_the_batching_has_expired_counts_nowhere_unlike_an_older_one():
    log = HealLog()
    for log_position, seconds in enumerate([1, 2, 12]):
        add_writes(log, seconds, [log_position])
    times = convert_time(1.5), convert_time(3)
    log.observe(13, summary=MatchSummary(0, 3, 1.0), expired_times=times)
    assert log.finish() == {"sampled_writes": {"met": 1, "not_read": 1}}


def test_wrong_copy_of_an_expired_write_is_still_violated():
    log = HealLog()
    log.write(1)
    fields = {"summary": MatchSummary(0, 1, 1.0), "expired_times": (0, convert_time(2))}
    log.observe(2, [BlockObservation(ADDRESS, LOCATION, (NEW, NEW, OLD))], **fields)
    log.read(12, (NEW, NEW, OLD))
    assert log.finish() == {"sampled_writes": {"violated": 1}}
