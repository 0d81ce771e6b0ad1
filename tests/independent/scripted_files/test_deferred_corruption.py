"""A scripted read is corrupt while the placement is unavailable, in a run on virtual time."""

import itertools
import math
from functools import partial

import pytest

from tests.support.simulation.whole_run.cases import Case
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.sessions import SimulatedFileSession


def corrupt_first_read(outage_seconds):
    read_file, numbers = SimulatedFileSession.read_file, itertools.count()

    async def read_and_corrupt(session, path, offset, length):
        data, store = await read_file(session, path, offset, length), session.store
        if len(data) < 512 or next(numbers):
            return data
        store.placement_outage_end = store.loop.time() + outage_seconds
        return b"\xa5" * len(data)

    SimulatedFileSession.read_file = read_and_corrupt


@pytest.mark.slow
@pytest.mark.parametrize("outage_seconds", [0.0, math.inf])
def test_corrupt_read_is_a_finding_without_a_placement(outage_seconds):
    [result] = run_cases([Case(0, follow_ups=())], partial(corrupt_first_read, outage_seconds))
    assert result.report.outcome == "fail", result.report
    assert "corrupt_block" in result.report.reasons[0]
