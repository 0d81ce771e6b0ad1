"""A running write has zeroed a copy, and the record of that copy is judged much later."""

import pytest

from stamphunt.audit.recheck.unreported_writes import UnequalCopies
from stamphunt.model.content import ZEROS
from tests.audit.recheck.test_recheck_queue import EARLY, WINDOW
from tests.support.audit import start_cluster

ADDRESS = 7


@pytest.mark.parametrize("later_write_count", [2, 30])
@pytest.mark.parametrize("has_running_write", [True, False])
async def test_zeros_are_a_finding_only_without_a_running_write(
    tmp_path, later_write_count, has_running_write
):
    async with start_cluster(tmp_path, **EARLY) as cluster:
        driver = cluster.auditor._recheck
        stamp = await cluster.write(ADDRESS)
        start_generation = await driver._environment.take_generation()
        cluster.faults.advance(WINDOW)
        if has_running_write:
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
    expected = [] if has_running_write else [("replica_mismatch", ADDRESS, [2])]
    assert cluster.list_findings() == expected
