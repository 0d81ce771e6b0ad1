"""A slow judge, journal or scanner must change neither a heal deadline nor a finding's kind."""

import numpy as np
import pytest

from stamphunt.audit.worker.judges import Judges
from stamphunt.model.records import RecordKind
from tests.audit.recheck.test_recheck_queue import EARLY
from tests.audit.recheck.test_recheck_queue import WINDOW as RECHECK_WINDOW
from tests.audit.scheduler.test_first_writes import (
    ADDRESS,
    count_findings_after,
    list_empty_chunk_on_two_servers,
)
from tests.audit.scheduler.test_moving_extents import CHUNKS, WINDOW
from tests.support.audit import start_cluster


@pytest.mark.parametrize("delay_share", [0.0, 0.5])
async def test_slow_judge_does_not_postpone_a_missing_copy(tmp_path, monkeypatch, delay_share):
    get_history = Judges.get_history

    async def get_delayed_history(judges, addresses, start_generation, _end_generation):
        cluster.faults.advance(delay_share * WINDOW)
        await cluster.write(ADDRESS)
        end_generation = await judges.take_generation()
        return await get_history(judges, addresses, start_generation, end_generation)

    async with start_cluster(tmp_path, heal_window=WINDOW, **CHUNKS) as cluster:
        await cluster.write(ADDRESS)
        cluster.store.version = 1
        cluster.store.chunk_servers[cluster.store.get_chunk(ADDRESS)].pop()
        await cluster.investigator.locator.cache.refresh()
        with monkeypatch.context() as patch:
            patch.setattr(Judges, "get_history", get_delayed_history)
            await cluster.auditor._redundancy.detect_first_writes()
        assert await count_findings_after(cluster, (1.2 - delay_share) * WINDOW) == 1


@pytest.mark.parametrize("delay_share", [0.0, 0.5])
async def test_slow_journal_does_not_shorten_the_window_of_a_first_write(
    tmp_path, monkeypatch, delay_share
):
    take_generation = Judges.take_generation

    async def take_delayed_generation(judges):
        cluster.faults.advance(delay_share * WINDOW)
        await cluster.write(ADDRESS)
        return await take_generation(judges)

    async with start_cluster(tmp_path, heal_window=WINDOW, **CHUNKS) as cluster:
        await list_empty_chunk_on_two_servers(cluster)
        with monkeypatch.context() as patch:
            patch.setattr(Judges, "take_generation", take_delayed_generation)
            await cluster.auditor._redundancy.detect_first_writes()
        assert await count_findings_after(cluster, 0.7 * WINDOW) == 0


async def test_first_write_during_a_slow_search_is_dated_by_the_next_generation(
    tmp_path, monkeypatch
):
    plan_batch = Judges.plan_batch

    async def plan_delayed_batch(judges, *arguments, **options):
        for _ in range(2):
            cluster.faults.advance(0.4 * WINDOW)
            await cluster.write(ADDRESS)
            generation = await cluster.auditor._environment.take_generation()
        await judges.wait_for_generation(generation.positions)
        return await plan_batch(judges, *arguments, **options)

    async with start_cluster(tmp_path, heal_window=WINDOW, **CHUNKS) as cluster:
        await list_empty_chunk_on_two_servers(cluster)
        with monkeypatch.context() as patch:
            patch.setattr(Judges, "plan_batch", plan_delayed_batch)
            await cluster.auditor._redundancy.detect_first_writes()
        assert await count_findings_after(cluster, 0.4 * WINDOW) == 0
        assert await count_findings_after(cluster, 0.3 * WINDOW) == 1


async def compare_readable_copies(cluster, unread_servers):
    driver = cluster.auditor._recheck
    generation = await driver._environment.take_generation()
    cluster.faults.advance(RECHECK_WINDOW)
    if unread_servers:
        await driver._overdue._confirm_single_copies(np.array([7]), generation, unread_servers)
    else:
        await driver._overdue._confirm_blocks(np.array([7]), generation)


@pytest.mark.parametrize("unread_servers", [set(), {0}])
async def test_unfenced_write_may_zero_all_readable_copies(tmp_path, unread_servers):
    async with start_cluster(tmp_path, **EARLY) as cluster:
        await cluster.write(7, servers=[0], outcome=RecordKind.WRITE_UNKNOWN)
        for server in 1, 2:
            cluster.store.write_bytes(server, 7, bytes(cluster.layout.block_size))
        await compare_readable_copies(cluster, unread_servers)
    assert cluster.list_findings() == []


@pytest.mark.parametrize("unread_servers", [set(), {0}])
async def test_lost_write_is_one_finding_after_a_partial_comparison(tmp_path, unread_servers):
    async with start_cluster(tmp_path, **EARLY) as cluster:
        old_bytes = cluster.store.read_bytes(0, 7)
        await cluster.write(7, servers=[0])
        cluster.store.write_bytes(0, 7, old_bytes)
        await compare_readable_copies(cluster, unread_servers)
        await compare_readable_copies(cluster, set())
    assert cluster.list_findings() == [("lost_write", 7, [0, 1, 2])]
