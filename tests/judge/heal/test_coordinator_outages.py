"""Server 2 is down from 101 s to 105 s, so its heal is due at 115 s. Its blocks are right."""

import pytest

from stamphunt.model.fault_log import FaultInterval, FaultUpdate, FaultWatermark, TimeBounds
from tests.support.heal_logs import HealLog


def apply_first_update(log, seconds, action):
    """The successor reports the coordinator's fault `action`, and the server's if it is open."""
    instant = log.get_instant(seconds)
    bounds = TimeBounds(instant, instant)
    fault = FaultInterval(f"0/{action}", action, "coordinator", 0, (), (), 10, bounds, bounds)
    intervals = [fault, *log.checker.state.faults.table.open_faults.values()]
    watermark = FaultWatermark(instant.time, instant.time)
    log.apply_record(FaultUpdate(instant, intervals, watermark, is_first=True))


def count_heals(action, begin, end, has_scripted_files=True, stall=None):
    """There is no update between `begin` and `end`. A "pause" does not replace the process."""
    log = HealLog(is_open=False)
    log.apply_period(0, is_open=True, has_scripted_files=has_scripted_files)
    for seconds in range(90, 150):
        if seconds == end and action != "pause":
            apply_first_update(log, seconds, action)
        elif stall and seconds == stall[1]:
            log.stall(*stall)
        elif seconds in (101, 105):
            log.fault(101, 105 if seconds == 105 else None)
        elif not begin < seconds < end:
            log.update(seconds)
        if seconds == 106:
            log.observe(106.5, server_samples={2: 10})
    counts = log.finish(150)
    assert not log.checker.state.coordinator_outages
    return counts["heals"]


@pytest.mark.parametrize(
    ("action", "begin", "end", "expected"),
    [
        ("crash", 92, 99, "met"),
        ("crash", 102, 103, "not_read"),
        ("crash", 108, 109, "not_read"),
        ("crash", 115, 140, "not_read"),
        ("crash", 116, 140, "met"),
        ("restart", 102, 104, "met"),
        ("restart", 108, 114, "met"),
        ("restart", 114, 117, "not_read"),
        ("pause", 108, 114, "met"),
        ("pause", 114, 117, "not_read"),
        ("pause", 116, 140, "met"),
    ],
)
def test_outage_affects_only_a_heal_around_it(action, begin, end, expected):
    assert count_heals(action, begin, end) == {expected: 1}


def test_outage_has_no_effect_without_scripted_files():
    assert count_heals("crash", 114, 117, has_scripted_files=False) == {"met": 1}


def test_pause_within_a_stall_of_the_server_ends_before_the_deadline():
    assert count_heals("pause", 114, 117, stall=(114, 117)) == {"met": 1}
