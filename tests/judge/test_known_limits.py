"""Open defects of the judge. Each test states the right behavior."""

import pytest

from tests.judge.ordering.test_ordered_judge import judge_log
from tests.support.ordering_logs import ScriptedLog


def mark_open_defect(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_open_defect("estimated bounds assume that a clock does not step and step back")
async def test_clock_that_steps_and_steps_back_causes_no_finding(tmp_path):
    log = ScriptedLog()
    writer, reader = log.hosts
    writer.add_write(0, 0.1, 0.11)
    step_seconds = 0.1  # the read really runs from 0.05 s to 0.06 s
    reader.add_read(0, 0, 0.05 + step_seconds, 0.06 + step_seconds)
    assert (await judge_log(log, 0.25, tmp_path)).violations == []
