"""The last comparison finds what changed a replica after the final audit had compared it."""

import pytest
from msgspec import structs

from stamphunt.model.content import PREFILL_STAMP
from tests.audit.scheduler.test_moving_extents import CHUNKS
from tests.support.audit import start_cluster
from tests.support.nodes import wait_until

WINDOW = 1000.0  # passes only when a test advances the clock


@pytest.mark.parametrize("is_damaged", [False, True])
async def test_damage_by_the_read_back_is_found_anywhere(tmp_path, is_damaged):
    async with start_cluster(tmp_path, file_blocks=2048, prefill_fraction=1) as cluster:
        store, serve_read = cluster.store, cluster.store.serve_read

        def damage_copy_and_read(address, count):
            if is_damaged and address <= 2000 < address + count:
                store.apply_write(2000, 0, servers=[0])
            return serve_read(address, count)

        store.serve_read = damage_copy_and_read
        assert (await cluster.run_final()).is_complete
        read_back_counts = store.read_back_counts.copy()
        await cluster.auditor.repeat_final_audit()
        assert cluster.auditor.get_progress().is_complete
        assert store.read_back_counts == read_back_counts
    assert cluster.list_findings() == [("replica_mismatch", 2000, [0])][:is_damaged]


@pytest.mark.parametrize("is_healed", [False, True])
async def test_fault_after_the_final_audit_gets_its_heal_window(tmp_path, is_healed):
    async with start_cluster(tmp_path, heal_window=WINDOW) as cluster:
        auditor, store = cluster.auditor, cluster.store
        await auditor.run_final(is_settled=True)
        await auditor.repeat_final_audit()
        assert not auditor.has_unaudited_fault()
        cluster.faults.begin_fault(1)
        store.apply_write(7, 0, servers=[1])
        cluster.faults.end_faults()
        assert auditor.has_unaudited_fault()
        task = cluster.start_task(auditor.repeat_final_audit())
        await wait_until(lambda: auditor.get_progress().waiting_for == "a heal window")
        if is_healed:
            store.apply_write(7, PREFILL_STAMP)
        await cluster.run_until_done(task)
        assert auditor.get_progress().is_complete and not auditor.has_unaudited_fault()
    assert cluster.list_findings() == ([] if is_healed else [("replica_mismatch", 7, [1])])


async def test_endless_fault_after_the_final_audit_leaves_blocks_pending(tmp_path):
    async with start_cluster(tmp_path, final_timeout=3.0) as cluster:
        await cluster.run_final()
        cluster.faults.begin_fault(1)
        await cluster.auditor.repeat_final_audit()
        progress = cluster.auditor.get_progress()
    assert progress.replica_blocks_pending == 3 * 1024
    assert "server-1 has not come back from kill" in progress.pending_reasons[0]


@pytest.mark.parametrize("is_stale", [False, True])
async def test_destination_of_a_running_move_is_compared(tmp_path, is_stale):
    async with start_cluster(tmp_path, replica_sets=((0, 1, 2), (1, 2, 3))) as cluster:
        auditor, store = cluster.auditor, cluster.store
        await cluster.write(7)
        store.visible_placement = structs.replace(store.placement, has_running_moves=True)
        await cluster.run_final()
        task = cluster.start_task(auditor.repeat_final_audit())
        await wait_until(lambda: "running moves" in auditor.get_progress().waiting_for)
        store.write_bytes(3, 0, store.read_bytes(0, 0, 512))
        if is_stale:
            store.apply_write(7, PREFILL_STAMP, servers=[3])
        moved = structs.replace(store.placement, replica_sets=[[1, 2, 3]] * 2, set_versions=[1, 0])
        store.placement = store.visible_placement = moved
        await task
        assert auditor.get_progress().is_complete
    assert cluster.list_findings() == [("replica_mismatch", 7, [3])][:is_stale]


@pytest.mark.parametrize("has_moved", [False, True])
async def test_successor_repeats_a_finished_comparison_only_after_a_move(tmp_path, has_moved):
    async with start_cluster(tmp_path, **CHUNKS) as cluster:
        assert not await cluster.auditor.restore_final_audit()
        await cluster.run_final()
        await cluster.auditor.repeat_final_audit("last")
        cluster.start_coordinator()
        if has_moved:
            cluster.store.move_copy(7, 2, 4)
            cluster.store.invert_byte(4, 7)
        assert await cluster.auditor.restore_final_audit()
        await cluster.auditor.repeat_final_audit("last")
        progress = cluster.auditor.get_progress()
    assert progress.is_complete and not progress.replica_blocks_pending
    assert any(progress.audited_bytes_by_server.values()) == has_moved
    assert cluster.list_findings() == [("corrupt_block", 7, [4])][:has_moved]
