"""A running write has zeroed a copy, and the record of that copy is judged much later."""

import pytest

from stamphunt.audit.recheck.unreported_writes import UnequalCopies
from stamphunt.model.content import ZEROS
from tests.audit.recheck.test_recheck_queue import EARLY, WINDOW
from tests.support.audit import start_cluster

ADDRESS = 7
OMITTED_WRITE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the latest 24 operations are looked up"
)


@pytest.mark.parametrize("later_write_count", [2, pytest.param(30, marks=OMITTED_WRITE)])
async def test_zeros_of_a_running_write_are_no_finding(tmp_path, later_write_count):
    async with start_cluster(tmp_path, **EARLY) as cluster:
        driver = cluster.auditor._recheck
        stamp = await cluster.write(ADDRESS)
        start_generation = await driver._environment.take_generation()
        cluster.faults.advance(WINDOW)
        await cluster.write(ADDRESS)  # the recorded read overlaps this write
        end_generation = await driver._environment.take_generation()
        for _ in range(later_write_count):
            await cluster.write(ADDRESS)
        shard = cluster.layout.get_shard(ADDRESS)
        record = UnequalCopies(
            address=ADDRESS,
            servers=(0, 1, 2),
            contents=(stamp, stamp, ZEROS),
            is_due=(True, True, True),
            generation_position=start_generation.positions[shard],
            generation_seconds=start_generation.seconds,
            end_position=end_generation.positions[shard],
        )
        driver.unreported.add_copies([record])
        await driver.unreported.judge_copies()
    assert cluster.list_findings() == []
