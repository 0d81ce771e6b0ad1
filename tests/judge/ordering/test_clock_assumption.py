"""Estimated bounds assume that no clock jumps and returns between two exchanges."""

import numpy as np

from stamphunt.clock.machine import ClockSimulation
from tests.judge.ordering.test_ordered_judge import judge_log
from tests.support.ordering_logs import ScriptedLog

MILLISECOND = 1_000_000


async def judge_read(directory, clock, begin_milliseconds):
    """The read returns the content from before a write that runs from 100 ms to 110 ms."""
    log = ScriptedLog()
    writer, reader = log.hosts
    writer.add_write(0, 0.1, 0.11)
    times = np.array([begin_milliseconds, begin_milliseconds + 10]) * MILLISECOND
    reader.add_read(0, 0, *clock.convert_times(times) / 1e9)
    exchange_times = np.array([0, 250]) * MILLISECOND
    assert (clock.convert_times(exchange_times) == exchange_times).all()
    return await judge_log(log, 0.25, directory)


async def test_clock_that_steps_and_steps_back_gives_the_log_of_a_stale_read(tmp_path):
    jumping_clock = ClockSimulation(
        steps=[(10 * MILLISECOND, 100 * MILLISECOND)],
        freezes=[(100 * MILLISECOND, 100 * MILLISECOND)],
    )
    stale = await judge_read(tmp_path / "stale", ClockSimulation(), 150)
    timely = await judge_read(tmp_path / "timely", ClockSimulation(), 50)
    timely_with_jump = await judge_read(tmp_path / "jump", jumping_clock, 50)
    assert timely_with_jump.log.tolist() == stale.log.tolist()
    assert [len(item.violations) for item in (stale, timely, timely_with_jump)] == [1, 0, 1]
