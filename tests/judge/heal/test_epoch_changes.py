"""Random failovers of the reference clock, against the real times that only the test knows."""

import bisect
import random
from collections import Counter

from stamphunt.judge.heal.records import EpochChange
from stamphunt.model.fault_log import Instant
from tests.support.heal_logs import NEW, OLD, WINDOW, HealLog, convert_time

RESOLUTION = 0.5


class FailingClock:
    def __init__(self, generator):
        self.failovers = sorted(generator.uniform(0, 30) for _ in range(generator.randint(1, 3)))
        self.jumps = [generator.uniform(300, 600) for _ in self.failovers]

    def get_instant(self, seconds):
        count = bisect.bisect(self.failovers, seconds)
        return Instant(convert_time(seconds + sum(self.jumps[:count])), count + 1)

    def measure_failover(self, index):
        time = convert_time(self.failovers[index] + sum(self.jumps[:index]))
        skipped = round(self.jumps[index] * 1e9)
        return EpochChange(index + 2, time + skipped // 2, skipped)


def run_case(seed, is_measured):
    """Return the result of a write that a server misses, and by how much it really healed late."""
    generator = random.Random(seed)
    clock = FailingClock(generator)
    log = HealLog(clock.get_instant)
    fault_end = generator.uniform(2, 8)
    stall_begin, stall_seconds = fault_end + generator.uniform(0, 9), generator.uniform(0.1, 4)
    lateness = generator.uniform(-3, 3)
    healed_at = fault_end + WINDOW + stall_seconds + lateness
    steps = [
        (0.5, log.fault, 0.5, None),
        (1, log.write, 1),
        (fault_end, log.fault, 0.5, fault_end),
        (stall_begin + stall_seconds, log.stall, stall_begin, stall_begin + stall_seconds),
    ]
    for index in range(6, 150):
        seconds = index / 5
        steps.append((seconds, log.read, seconds, (NEW, NEW, OLD if seconds < healed_at else NEW)))
        if index % 5 == 0:
            is_stalled = stall_begin <= seconds <= stall_begin + stall_seconds
            steps.append((seconds, log.update, seconds, (), stall_begin if is_stalled else seconds))
    for index, seconds in enumerate(clock.failovers if is_measured else ()):
        change = clock.measure_failover(index)
        steps.append((seconds, lambda s=seconds, c=change: log.observe(s, epoch_change=c)))
    for _, function, *arguments in sorted(steps, key=lambda step: step[0]):
        function(*arguments)
    [result] = log.finish(40)["sampled_writes"]
    return result, lateness


def test_measured_failovers_change_no_result():
    for seed in range(100):
        result, lateness = run_case(seed, is_measured=True)
        expected = ["met"] * (lateness < RESOLUTION) + ["violated"] * (lateness > 0)
        assert result in expected, (seed, lateness)


def test_unmeasured_failovers_neither_invent_nor_excuse_a_breach():
    counts = Counter()
    for seed in range(100):
        result, lateness = run_case(seed, is_measured=False)
        counts[result] += 1
        assert result != "violated" or lateness > 0, (seed, lateness)
        assert result != "met" or lateness < RESOLUTION, (seed, lateness)
    assert counts["violated"] and counts["met"] and counts["not_read"]


def test_time_that_a_failover_skips_expires_no_write():
    def get_instant(seconds):
        return Instant(convert_time(seconds + 600 * (seconds > 2)), 1 + (seconds > 2))

    log = HealLog(get_instant)
    log.write(1)
    log.update(3)
    assert len(log.checker.get_unread_writes()) == 1
    log.update(100)
    assert len(log.checker.get_unread_writes()) == 0
    assert log.finish() == {"sampled_writes": {"not_read": 1}}
