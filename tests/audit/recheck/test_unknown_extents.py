"""The confirmations of an UNKNOWN extent occupy no loop or slot that other extents need."""

import asyncio
import contextlib

import numpy as np
import pytest

from tests.audit.recheck.test_recheck_queue import EARLY, WINDOW
from tests.audit.scheduler.test_moving_extents import CHUNKS
from tests.support.audit import start_cluster

ADDRESS = 7
READERS = {
    "overdue": lambda driver: driver._overdue._confirm_blocks,
    "unreported": lambda driver: driver.unreported.read_blocks,
}


@contextlib.asynccontextmanager
async def read_unknown_extent(directory, reader, written_servers):
    """Read a due block three times while its extent is UNKNOWN. Then the extent is known again."""
    async with start_cluster(directory, **EARLY, **CHUNKS) as cluster:
        driver, store = cluster.auditor._recheck, cluster.store
        store.version = 1
        await cluster.write(ADDRESS, servers=written_servers)
        await cluster.investigator.locator.cache.refresh()
        await cluster.investigator.locator.locate_blocks(np.array([ADDRESS]))
        generation = await driver._environment.take_generation()
        cluster.faults.advance(WINDOW)
        store.unknown_chunks.add(store.get_chunk(ADDRESS))
        async with asyncio.timeout(60):
            for _ in range(3):
                await READERS[reader](driver)(np.array([ADDRESS]), generation)
        store.unknown_chunks.clear()
        yield cluster, driver


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("has_moved", [False, True])
async def test_stale_copy_is_confirmed_after_its_reader_has_returned(tmp_path, reader, has_moved):
    async with read_unknown_extent(tmp_path, reader, [0, 2]) as (cluster, driver):
        assert (len(driver.confirmations._deadlines), cluster.ledger.count) == (1, 0)
        cluster.store.write_bytes(1, ADDRESS, cluster.store.read_bytes(0, ADDRESS))
        cluster.store.version += has_moved
        await driver.confirmations.finish_calls()
        await driver.unreported.judge_copies()
    expected_blocks = [] if has_moved else [(ADDRESS, [1])]
    assert [item[1:] for item in cluster.list_findings()] == expected_blocks


async def test_equal_copies_need_no_confirmation(tmp_path):
    async with read_unknown_extent(tmp_path, "unreported", None) as (_, driver):
        assert not driver.confirmations._deadlines
