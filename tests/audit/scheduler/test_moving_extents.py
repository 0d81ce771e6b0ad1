"""Stores that place each extent by itself, move it, and get new servers."""

import asyncio
import os
import random
import shutil

import numpy as np
import pytest
from msgspec import structs

from stamphunt.audit.scheduler import final
from stamphunt.model.layout import make_address
from stamphunt.model.records import RecordKind
from stamphunt.targets import placement_cache
from stamphunt.targets.control import TargetControl
from stamphunt.targets.placement_client import PlacementUnavailableError
from tests.support.audit import start_cluster
from tests.support.chunk_store import ChunkStore
from tests.support.nodes import wait_until
from tests.support.observers import start_observers

TWO_SETS = ((0, 1, 2), (3, 4, 5))
THREE_SETS = ((0, 1, 2), (1, 2, 3), (3, 4, 0))
CHUNKS = {"store_type": ChunkStore, "replica_sets": THREE_SETS, "unit_blocks": 32}
WINDOW = 1000.0  # passes only when a test advances the clock
FINAL_TIMEOUT = 6.0


def assert_complete(progress):
    assert (progress.is_complete, progress.pending_reasons) == (True, [])
    assert progress.replica_blocks_pending == 0


@pytest.mark.parametrize("block_size", [512, 4096])
async def test_holes_and_short_chunk_files_are_healthy(tmp_path, block_size):
    async with start_cluster(tmp_path, block_size=block_size, **CHUNKS) as cluster:
        await cluster.write(320)
        await cluster.write(330, servers=[], outcome=RecordKind.WRITE_UNKNOWN)
        await cluster.write(400, servers=[], outcome=RecordKind.WRITE_UNKNOWN)
        await cluster.write(500, servers=[], outcome=RecordKind.WRITE_REFUSED)
        del cluster.store.chunk_servers[cluster.store.get_chunk(500)]
        progress = await cluster.run_final()
    assert_complete(progress)
    assert cluster.ledger.count == 0
    assert (progress.replica_blocks_verified, progress.replica_blocks_holes) == (3 * 513, 3 * 511)


async def test_never_written_extents_of_a_table_need_no_servers(tmp_path):
    async with start_cluster(tmp_path, unit_blocks=256) as cluster:
        store = cluster.store
        store.visible_placement = structs.replace(
            store.placement, replica_sets=[[0, 1, 2], []], table=np.array([0, 1, 0, 1, 1, 1])
        )
        assert_complete(await cluster.run_final())


async def test_written_extent_that_is_called_a_hole_is_no_pass(tmp_path):
    async with start_cluster(tmp_path, **CHUNKS) as cluster:
        await cluster.write(400)
        del cluster.store.chunk_servers[cluster.store.get_chunk(400)]
        progress = await cluster.run_final()
    assert ["1 extent(s) with data" in reason for reason in progress.pending_reasons] == [True]
    assert cluster.list_findings() == [("lost_write", 400, [])]


@pytest.mark.parametrize("is_tracked", [True, False])
async def test_damage_in_chunk_files_is_located(tmp_path, monkeypatch, is_tracked):
    if not is_tracked:
        monkeypatch.setattr(placement_cache, "MAX_TRACKED_EXTENTS", 1)
        monkeypatch.setattr(final, "EXTENTS_PER_QUERY", 3)
    async with start_cluster(tmp_path, **CHUNKS) as cluster:
        store, other = cluster.store, make_address(1, 100)
        await cluster.write(400)
        store.invert_byte(2, 40, 77)
        store.add_copy(other, 4)
        store.invert_byte(4, other)
        store.get_chunk_path(1, 400).unlink()
        assert_complete(await cluster.run_final())
    assert cluster.list_findings() == [
        ("corrupt_block", 40, [2]),
        ("missing_replica", 400, [1]),
        ("corrupt_block", other, [4]),
    ]
    assert 77 in [finding.first_wrong_byte for finding in cluster.ledger.findings]


@pytest.mark.usefixtures("disable_read_timeouts")
@pytest.mark.parametrize("is_damaged", [False, True])
async def test_audit_ends_although_chunks_never_stop_moving(tmp_path, is_damaged):
    async with start_cluster(tmp_path, prefill_fraction=1, **CHUNKS) as cluster:
        store, generator, move_count = cluster.store, random.Random(1), 0

        async def move_chunks():
            nonlocal move_count
            while True:
                address = make_address(generator.randrange(2), generator.randrange(32, 512))
                servers = store.get_servers(address)
                free = sorted(set(range(5)) - set(servers))
                store.move_copy(address, generator.choice(servers), generator.choice(free))
                move_count += 1
                await asyncio.sleep(0.005)

        if is_damaged:
            store.invert_byte(1, 7)
        cluster.start_task(move_chunks())
        rounds = await start_observers(cluster)
        while move_count < 200:
            await cluster.write(generator.randrange(32, 512))
        rounds.cancel()
        assert_complete(await cluster.run_final())
    assert cluster.list_findings() == ([("corrupt_block", 7, [1])] if is_damaged else [])


async def test_move_after_its_comparison_repeats_only_that_extent(tmp_path):
    async with start_cluster(tmp_path, **CHUNKS) as cluster:
        store, serve_read = cluster.store, cluster.store.serve_read

        def move_during_read_back(address, count):
            if address == 0 and 4 not in store.get_servers(7):
                store.move_copy(7, 2, 4)
                store.invert_byte(4, 7)
            return serve_read(address, count)

        store.serve_read = move_during_read_back
        assert_complete(await cluster.run_final())
    assert cluster.list_findings() == [("corrupt_block", 7, [4])]
    others = [key for key in store.scanned_keys if key != "chunk-0-0"]
    assert {others.count(key) for key in others} == {3}


@pytest.mark.parametrize("is_rebuilt", [True, False])
async def test_server_that_joins_gets_a_heal_window_and_is_compared(tmp_path, is_rebuilt):
    async with start_cluster(tmp_path, heal_window=WINDOW, **CHUNKS) as cluster:
        store = cluster.store
        store.move_copy(7, 2, 9)
        intact = store.read_bytes(9, 7)
        store.write_bytes(9, 7, bytes(4096))
        task = cluster.start_task(cluster.auditor.run_final(is_settled=True))
        await wait_until(lambda: cluster.auditor.get_progress().replica_blocks_pending == 3)
        assert cluster.ledger.count == 0
        if is_rebuilt:
            store.write_bytes(9, 7, intact)
        await cluster.run_until_done(task)
    assert_complete(progress := cluster.auditor.get_progress())
    assert progress.audited_bytes_by_server["server-9"] >= 32 * 4096
    assert cluster.list_findings() == ([] if is_rebuilt else [("replica_mismatch", 7, [9])])


async def test_new_copy_of_reported_damage_does_not_delay_the_verdict(tmp_path):
    async with start_cluster(tmp_path, heal_window=WINDOW, **CHUNKS) as cluster:
        for server in cluster.store.get_servers(7):
            cluster.store.write_bytes(server, 7, bytes(4096))
        cluster.store.move_copy(7, 2, 9)
        cluster.store.version = 1
        await asyncio.wait_for(cluster.auditor.run_final(is_settled=True), 60)
    assert_complete(cluster.auditor.get_progress())
    assert ("lost_write", 7) in [(kind, address) for kind, address, _ in cluster.list_findings()]


async def test_server_that_has_left_is_not_needed(tmp_path):
    async with start_cluster(tmp_path, **CHUNKS) as cluster:
        store = cluster.store
        for chunk, servers in store.chunk_servers.items():
            if 4 in servers:
                store.move_copy(make_address(chunk.file_index, 32 * chunk.extent_index), 4, 1)
        cluster.faults.begin_fault(4)
        cluster.stop_process("scanner-4")
        assert_complete(await cluster.run_final())
    assert cluster.ledger.count == 0


@pytest.mark.parametrize("is_restored", [True, False])
async def test_missing_copy_is_due_a_window_after_the_last_fault_of_any_server(
    tmp_path, is_restored
):
    async with start_cluster(tmp_path, heal_window=WINDOW, **CHUNKS) as cluster:
        store, faults, auditor = cluster.store, cluster.faults, cluster.auditor
        await cluster.investigator.locator.cache.refresh()
        store.remove_copy(7, 2)
        await cluster.investigator.locator.cache.refresh()
        faults.advance(0.5 * WINDOW)
        faults.begin_fault(9)  # the store may have chosen it for the new copy
        faults.end_faults()
        faults.advance(0.6 * WINDOW)
        task = cluster.start_task(auditor.run_final(is_settled=True))
        await wait_until(lambda: auditor.get_progress().replica_blocks_verified)
        await wait_until(lambda: auditor.get_progress().waiting_for == "a heal window")
        assert cluster.ledger.count == 0
        if is_restored:
            store.add_copy(7, 4)
        await cluster.run_until_done(task)
    assert_complete(auditor.get_progress())
    assert cluster.list_findings() == ([] if is_restored else [("missing_replica", 0, [2])])
    assert all("only 2 of 3 copies" in item.summary for item in cluster.ledger.findings)


async def test_final_audit_reports_a_copy_that_the_last_write_never_got(tmp_path):
    async with start_cluster(tmp_path, heal_window=WINDOW, **CHUNKS) as cluster:
        cluster.store.chunk_servers[cluster.store.get_chunk(400)] = [0, 1]
        await cluster.write(400)
        assert_complete(await cluster.run_until_done(cluster.start_task(cluster.run_final())))
    assert [item[:2] for item in cluster.list_findings()] == [("missing_replica", 400)]


async def test_only_extents_with_data_can_be_under_replicated(tmp_path):
    async with start_cluster(tmp_path, prefill_fraction=0) as cluster:
        store = cluster.store
        store.visible_placement = structs.replace(
            store.placement, replica_sets=[[0, 1, 1], [0, 2]], table=np.arange(2)
        )
        await cluster.write(5, outcome=RecordKind.WRITE_UNKNOWN)
        await cluster.write(7)
        assert_complete(await cluster.run_final())
    assert cluster.list_findings() == [("missing_replica", 7, [])]


async def test_lost_extent_is_reported(tmp_path):
    async with start_cluster(tmp_path, **CHUNKS) as cluster:
        await cluster.write(400)
        cluster.store.get_servers(400).clear()
        await cluster.run_final()
    assert sorted(cluster.list_findings()) == [
        ("missing_replica", 400, []),
        ("unreadable_block", 400, []),
    ]


async def test_failed_placement_query_confirms_nothing(tmp_path):
    """The data moves while the query fails, so the last known servers no longer have it."""
    options = {"replica_sets": TWO_SETS, "file_count": 1, "final_timeout": FINAL_TIMEOUT}
    async with start_cluster(tmp_path, **options) as cluster:
        store, control = cluster.store, TargetControl(cluster.context)
        await cluster.investigator.locator.cache.refresh()
        known = await control.query_placement()
        for server in range(3):
            shutil.copy(store.get_path(server, 0), store.get_path(server + 3, 0))
        store.placement = structs.replace(store.placement, table=np.array([1, 0]))

        def fail_queries(server):
            os.truncate(store.get_path(server, 0), 0)
            store.answers_placement, store.visible_placement = False, store.placement

        store.before_replica_read = fail_queries
        progress = await cluster.run_final()
        assert (progress.is_complete, cluster.ledger.count) == (False, 0)
        assert "the metadata server does not answer" in progress.pending_reasons[0]
        assert await control.get_placement() is known
        with pytest.raises(PlacementUnavailableError):
            await control.query_placement()
        store.answers_placement, store.before_replica_read = True, lambda _: None
        assert_complete(await cluster.run_final())
    assert cluster.ledger.count == 0


async def test_intact_copies_are_no_pass_while_their_placement_is_unconfirmed(tmp_path):
    async with start_cluster(tmp_path, final_timeout=FINAL_TIMEOUT) as cluster:
        store = cluster.store
        store.before_replica_read = lambda _: setattr(store, "answers_placement", False)
        progress = await cluster.run_final()
    assert not progress.is_complete
    assert "the placement query failed" in progress.pending_reasons[0]


async def test_extent_with_an_unknown_location_holds_up_no_other(tmp_path):
    async with start_cluster(tmp_path, final_timeout=FINAL_TIMEOUT, **CHUNKS) as cluster:
        cluster.store.unknown_chunks.add(cluster.store.get_chunk(7))
        cluster.store.invert_byte(2, 40)
        progress = await cluster.run_final()
    assert (progress.is_complete, progress.blocks_read_back) == (False, 256)
    (reason,) = progress.pending_reasons
    assert "96 replica blocks" in reason and "placement query" in reason
    assert cluster.list_findings() == [("corrupt_block", 40, [2])]


async def test_slow_placement_query_is_awaited_and_runs_once(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        store, query_count = cluster.store, 0

        async def query_slowly():
            nonlocal query_count
            query_count += 1
            await asyncio.sleep(6)
            return store.placement

        store.get_placement = query_slowly
        assert (await TargetControl(cluster.context).get_placement()).is_equal(store.placement)
    assert query_count == 1


async def test_table_that_changes_its_dimensions_is_audited_again(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        store = cluster.store
        finer = structs.replace(
            store.placement, unit_blocks=256, units_per_file=2, table=np.zeros(4, np.int64)
        )
        store.before_replica_read = lambda _: setattr(store, "visible_placement", finer)
        store.invert_byte(0, 7)
        assert_complete(await cluster.run_final())
    assert cluster.list_findings() == [("corrupt_block", 7, [0])]


async def test_move_away_and_back_between_two_queries_causes_no_finding(tmp_path):
    """The store has no versions, and no query shows the chunk's other location."""
    async with start_cluster(tmp_path, **CHUNKS) as cluster:
        path, elsewhere = cluster.store.get_chunk_path(2, 7), tmp_path / "moved"
        path.rename(elsewhere)

        def move_back_after_second_read():
            if cluster.store.scanned_keys.count(path.name) >= 2 * 3 and elsewhere.exists():
                elsewhere.rename(path)

        cluster.store.before_query = move_back_after_second_read
        assert_complete(await cluster.run_final())
    assert (path.exists(), cluster.ledger.count) == (True, 0)


@pytest.mark.parametrize("returns", [True, False])
async def test_copy_without_a_version_must_stay_missing_for_a_heal_window(tmp_path, returns):
    async with start_cluster(tmp_path, heal_window=WINDOW, **CHUNKS) as cluster:
        path, elsewhere = cluster.store.get_chunk_path(2, 7), tmp_path / "moved"
        path.rename(elsewhere)
        task = cluster.start_task(cluster.auditor.run_final(is_settled=True))
        await wait_until(lambda: cluster.store.scanned_keys.count(path.name) >= 2 * 3)
        await wait_until(lambda: cluster.auditor.get_progress().replica_blocks_pending == 3 * 32)
        cluster.faults.advance(0.9 * WINDOW)
        await asyncio.sleep(1)
        assert cluster.ledger.count == 0
        if returns:
            elsewhere.rename(path)
        await cluster.run_until_done(task)
    assert_complete(cluster.auditor.get_progress())
    assert cluster.ledger.count == (0 if returns else 32)


async def test_table_that_never_changed_gets_no_further_heal_window(tmp_path):
    async with start_cluster(tmp_path, heal_window=WINDOW, replica_sets=TWO_SETS) as cluster:
        await cluster.investigator.locator.cache.refresh()
        cluster.faults.advance(WINDOW)
        cluster.store.write_bytes(2, 7, bytes(4096))
        cluster.start_task(cluster.auditor.run_final(is_settled=True))
        await wait_until(lambda: cluster.ledger.count)
    assert cluster.list_findings() == [("replica_mismatch", 7, [2])]


@pytest.mark.usefixtures("disable_read_timeouts")
async def test_thousands_of_files_with_more_extents_than_are_tracked(tmp_path):
    options = {"file_count": 3000, "file_blocks": 1024, "prefill_fraction": 0}
    async with start_cluster(tmp_path, **options, **CHUNKS) as cluster:
        addresses = [make_address(index, index % 1024) for index in range(99, 3000, 100)]
        rounds = await start_observers(cluster)
        await asyncio.gather(*map(cluster.write, addresses))
        damaged = [(item, cluster.store.get_servers(item)[1]) for item in addresses[-2:]]
        cluster.store.invert_byte(*reversed(damaged[0]))
        await wait_until(lambda: cluster.ledger.count)
        rounds.cancel()
        cluster.store.invert_byte(*reversed(damaged[1]))
        assert_complete(progress := await cluster.run_final())
    assert progress.replica_blocks_verified == 3 * len(addresses)
    assert cluster.list_findings() == [
        ("corrupt_block", item, [server]) for item, server in damaged
    ]
