"""Real observers, scanners and judges, within a heal window that never ends: holds and releases."""

import asyncio
import itertools
import time

import pytest

from stamphunt.audit import scrub
from stamphunt.audit.observer import reader, shard
from stamphunt.judge.server_blocks import sample_server_blocks
from stamphunt.model.content import PREFILL_STAMP
from stamphunt.model.layout import make_address
from tests.support.audit import start_cluster
from tests.support.nodes import wait_until
from tests.support.observers import (
    LONG_WINDOW,
    list_held_blocks,
    list_open_blocks,
    start_observers,
    wait_for_polls,
)

pytestmark = pytest.mark.usefixtures("disable_read_timeouts")

MAX_READ_SECONDS = reader._MAX_READ_SECONDS


async def wait_for_checked_writes(cluster, count):
    await wait_until(lambda: cluster.auditor.get_progress().checked_write_count == count)


async def begin_fault(cluster, server, **fields):
    cluster.faults.begin_fault(server, **fields)
    follower = cluster.auditor._heals
    await wait_until(lambda: all(server in i.pending_seconds for i in follower.list_backlogs()))


async def end_faults(cluster):
    """Return once a release would have been possible."""
    cluster.faults.end_faults()
    for _ in range(3):
        await wait_for_polls(cluster)


async def test_each_write_is_checked_through_the_page_cache(tmp_path):
    async with start_cluster(tmp_path, file_blocks=8192, **LONG_WINDOW) as cluster:
        await start_observers(cluster)
        for count, first in enumerate((0, 5), 1):
            await asyncio.gather(*map(cluster.write, range(first, 8000, 400)))
            await wait_for_checked_writes(cluster, 20 * count)
        read_bytes = cluster.auditor._environment.workers.statistics.read_bytes
        await wait_until(lambda: all(read_bytes[server] >= 40 * 4096 for server in range(3)))
        progress = cluster.auditor.get_progress()
    assert (progress.replica_blocks_verified, cluster.ledger.count) == (120, 0)
    assert not cluster.count_comparisons()  # they would read past the page cache


async def test_server_is_verified_as_soon_as_it_has_healed(tmp_path):
    workload = {"steering_fraction": 1.0}
    async with start_cluster(tmp_path, workload=workload, **LONG_WINDOW) as cluster:
        await start_observers(cluster)
        await begin_fault(cluster, 1)
        stamp = await cluster.write(7, servers=[0, 2])
        await wait_until(lambda: list_held_blocks(cluster) == [7])
        await end_faults(cluster)
        assert not cluster.faults.health.is_verified(1)
        cluster.store.apply_write(7, stamp)
        await wait_until(lambda: cluster.faults.health.is_verified(1))
        await cluster.heal_accounts.end_period()
    assert (cluster.auditor.get_progress().heal_times.fault_count, cluster.ledger.count) == (1, 0)


async def test_smallest_sample_has_every_write_that_a_faulty_server_misses(tmp_path, monkeypatch):
    monkeypatch.setattr(shard.WorkBudget, "update_fraction", lambda _: 0.0)
    async with start_cluster(tmp_path, **LONG_WINDOW) as cluster:
        await start_observers(cluster)
        await begin_fault(cluster, 1)
        await cluster.write(0, count=64, servers=[0, 2])
        await wait_for_polls(cluster)
        assert set(list_open_blocks(cluster)) == set(range(64))


async def test_most_blocks_that_a_faulty_server_misses_stay_writable(tmp_path):
    async with start_cluster(tmp_path, file_blocks=256, **LONG_WINDOW) as cluster:
        await start_observers(cluster)
        await begin_fault(cluster, 1)
        file_count = cluster.layout.file_count
        for file_index, block in itertools.product(range(file_count), range(0, 256, 64)):
            await cluster.write(make_address(file_index, block), count=64, servers=[0, 2])
        await wait_for_polls(cluster)
        assert 0 < len(list_held_blocks(cluster)) < 0.1 * 256 * file_count


@pytest.mark.parametrize("wrong_bytes", [bytes(4096), b"torn"], ids=["stale", "invalid"])
async def test_block_is_held_until_its_replicas_agree(tmp_path, wrong_bytes):
    async with start_cluster(tmp_path, **LONG_WINDOW) as cluster:
        await start_observers(cluster)
        cluster.store.write_bytes(1, 7, wrong_bytes)
        stamp = await cluster.write(7, servers=[0, 2])
        await wait_until(lambda: list_held_blocks(cluster) == [7])
        await wait_for_polls(cluster)
        await wait_until(lambda: cluster.faults.health.has_suspects([2]) == any(wrong_bytes))
        cluster.store.apply_write(7, stamp)
        await wait_for_checked_writes(cluster, 1)
        await wait_until(lambda: not cluster.faults.health.has_suspects([0, 1, 2]))
        await wait_until(lambda: not list_held_blocks(cluster))
    assert cluster.ledger.count == 0


async def test_latest_writes_of_a_faulty_server_are_pinned_and_read_again(tmp_path):
    async with start_cluster(tmp_path, **LONG_WINDOW) as cluster:
        await start_observers(cluster)
        await cluster.write(7)
        await wait_for_checked_writes(cluster, 1)
        assert await sample_server_blocks(cluster.history, cluster.layout.shard_count, 1) == [7]
        await begin_fault(cluster, 1)
        await wait_until(lambda: list_held_blocks(cluster) == [7])
        cluster.store.write_bytes(1, 7, bytes(4096))
        await end_faults(cluster)
        await wait_until(lambda: 7 in list_open_blocks(cluster))
        assert not cluster.faults.health.is_verified(1)


@pytest.mark.parametrize("block_count", [1, 512])
async def test_wiped_server_is_verified_only_once_all_its_data_is_back(
    tmp_path, monkeypatch, block_count
):
    monkeypatch.setattr(shard, "_INITIAL_BLOCKS", 0)  # so that only the scrub reads these blocks
    monkeypatch.setattr(scrub, "_MAX_BACKOFF_SECONDS", 0.5)
    async with start_cluster(tmp_path, prefill_fraction=1.0, **LONG_WINDOW) as cluster:
        await start_observers(cluster)
        await begin_fault(cluster, 1, action="wipe_disk")
        cluster.store.write_bytes(1, 0, bytes(block_count * 4096))
        cluster.faults.end_faults()
        await wait_until(cluster.count_comparisons)
        await end_faults(cluster)
        assert not cluster.faults.health.is_verified(1)
        cluster.store.apply_write(0, PREFILL_STAMP, block_count)
        await wait_until(lambda: cluster.faults.health.is_verified(1))
    assert (cluster.faults.health.is_damaged(1), cluster.ledger.count) == (True, 0)


async def test_missed_write_stays_held_after_a_restart_of_its_judge_and_the_coordinator(tmp_path):
    workload = {"steering_fraction": 1.0}
    async with start_cluster(tmp_path, workload=workload, **LONG_WINDOW) as cluster:
        await start_observers(cluster)
        await begin_fault(cluster, 1)
        await cluster.write(7, servers=[0, 2])
        await wait_until(lambda: list_held_blocks(cluster) == [7])
        cluster.stop_process("judge-0")
        cluster.start_process("judge-0")
        cluster.start_coordinator()
        await start_observers(cluster)
        await end_faults(cluster)
        assert (list_held_blocks(cluster), cluster.faults.health.is_verified(1)) == ([7], False)


async def test_rate_of_zero_reads_no_write(tmp_path):
    workload = {"spot_checks_per_second": 0}
    async with start_cluster(tmp_path, workload=workload, **LONG_WINDOW) as cluster:
        cluster.store.before_cached_read = (reads := []).append
        await start_observers(cluster)
        await cluster.write(7, servers=[0, 2])
        await wait_for_polls(cluster)
        assert (reads, list_held_blocks(cluster)) == ([], [])


async def test_sample_shrinks_for_slow_replicas_and_leaves_nothing_unobserved(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(reader, "_MAX_READ_SECONDS", MAX_READ_SECONDS)
    async with start_cluster(tmp_path, **LONG_WINDOW) as cluster:
        await start_observers(cluster)
        cluster.store.before_cached_read = lambda _: time.sleep(0.02)
        budget, addresses = cluster.observers["judge-0"]._observers[0]._budget, range(0, 512, 2)

        async def write_until_sampled():
            await asyncio.gather(*map(cluster.write, addresses))
            return budget._scanner_fraction < 1

        await wait_until(write_until_sampled)
        cluster.store.before_cached_read = lambda _: None
        await wait_for_polls(cluster)
        await cluster.heal_accounts.end_period()
        account = cluster.heal_accounts.compute_accounts(is_final=False)["sampled_writes"]
    assert account.met and not account.unobserved
