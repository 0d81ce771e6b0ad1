"""Heal windows, faults and failures of the checker: ranges are pending, never passed or failed."""

import asyncio
import threading
import time

import numpy as np
import pytest
from msgspec import structs

from stamphunt.audit.expected import service as expected
from stamphunt.audit.scanner import readback
from stamphunt.audit.scheduler import sweep
from stamphunt.audit.scope import Ranges
from stamphunt.audit.timeouts import HOST_LOSS_SECONDS
from stamphunt.judge.judge import Judge
from stamphunt.model.layout import make_address
from stamphunt.model.records import RecordKind
from tests.support.audit import start_cluster
from tests.support.nodes import wait_until

TWO_SETS = ((0, 1, 2), (3, 4, 5))
WINDOW = 1000.0  # passes only when a test advances the clock
# Long enough that no healthy step exceeds it on an overloaded machine.
FINAL_TIMEOUT = 6.0


async def start_final_audit(cluster):
    task = cluster.start_task(cluster.run_final())
    await wait_until(lambda: cluster.auditor._final and cluster.auditor._final._states)
    return task


@pytest.mark.parametrize("is_healed", [True, False])
async def test_mismatch_is_pending_until_the_heal_window_ends(tmp_path, is_healed):
    async with start_cluster(tmp_path, heal_window=WINDOW) as cluster:
        cluster.faults.begin_fault(1)
        stamp = await cluster.write(7, servers=[0, 2])
        task = await start_final_audit(cluster)
        cluster.faults.advance(WINDOW / 2)
        cluster.faults.end_faults()
        cluster.faults.advance(0.9 * WINDOW)
        await asyncio.sleep(0.5)
        progress = cluster.auditor.get_progress()
        assert progress.is_waiting_for_heal_window and not progress.is_complete
        assert (progress.replica_blocks_pending, cluster.ledger.count) == (3 * 1024, 0)
        if is_healed:
            cluster.store.apply_write(7, stamp)
        cluster.faults.advance(0.1 * WINDOW)
        await wait_until(lambda: task.done() or cluster.ledger.count)
        assert (await cluster.run_until_done(task)).is_complete
    assert cluster.list_findings() == ([] if is_healed else [("replica_mismatch", 7, [1])])


@pytest.mark.parametrize("cause", ["fault", "scanner"])
async def test_absent_server_is_named_and_holds_up_no_other_set(tmp_path, cause):
    options = {"replica_sets": TWO_SETS, "final_timeout": FINAL_TIMEOUT}
    async with start_cluster(tmp_path, **options) as cluster:
        await cluster.write(7, servers=[0, 2])
        await cluster.write(make_address(1, 7), servers=[4, 5])
        await cluster.investigator.locator.cache.refresh()  # as a run does before its faults
        if cause == "fault":
            cluster.faults.begin_fault(1)
        else:
            cluster.stop_process("scanner-1")
        progress = await cluster.run_final()
    assert not progress.is_complete
    (reason,) = progress.pending_reasons
    assert "server-1" in reason and "1,536 replica blocks" in reason
    assert (progress.replica_blocks_verified, progress.replica_blocks_holes) == (768, 768)
    assert progress.replica_blocks_pending == 1536
    assert progress.blocks_read_back == 256  # no client may touch the file that is not compared
    assert cluster.list_findings() == [("replica_mismatch", make_address(1, 7), [3])]


async def test_blocks_that_are_pending_after_the_closing_probes_are_counted(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        assert (await cluster.run_final()).replica_blocks_pending == 0
        cluster.stop_process("scanner-1")
        cluster.start_task(
            cluster.auditor.audit_probed_ranges(Ranges.from_addresses(np.array([7])))
        )
        await wait_until(lambda: cluster.auditor.get_progress().pending_reasons)
        progress = cluster.auditor.get_progress()
    (reason,) = progress.pending_reasons
    assert f" {progress.replica_blocks_pending:,} replica blocks are pending" in reason


async def test_crash_that_is_not_yet_in_the_timeline_causes_no_finding(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        stamp = await cluster.write(7, servers=[0, 2])
        crashes = [1]

        def crash_server(_):
            cluster.faults.unreported_servers = crashes

        cluster.store.before_replica_read = crash_server
        task = cluster.start_task(cluster.run_final())
        await wait_until(lambda: cluster.faults.events)
        await wait_until(lambda: "come back" in str(cluster.auditor.get_progress().pending_reasons))
        cluster.store.apply_write(7, stamp)
        cluster.faults.end_faults()
        assert (await task).is_complete
    assert cluster.ledger.count == 0


async def test_fault_during_the_final_audit_invalidates_what_was_compared(tmp_path):
    async with start_cluster(tmp_path, replica_sets=TWO_SETS) as cluster:
        cluster.faults.begin_fault(4)
        task = cluster.start_task(cluster.run_final())
        await wait_until(lambda: cluster.auditor.get_progress().replica_blocks_verified == 768)
        cluster.faults.begin_fault(0)
        cluster.store.apply_write(7, 0, servers=[0])
        cluster.faults.end_faults()
        assert (await task).is_complete
    assert cluster.list_findings() == [("replica_mismatch", 7, [0])]


async def test_read_back_that_a_fault_invalidates_stops_reading(tmp_path, monkeypatch):
    """Its reads could repair a replica before that is compared again."""
    scans = []

    async def read_forever(self):
        scans.append(self._scan)
        await asyncio.Event().wait()

    monkeypatch.setattr(readback._ClientScan, "run", read_forever)
    async with start_cluster(tmp_path, heal_window=WINDOW, file_count=1) as cluster:
        cluster.start_task(cluster.auditor.run_final(is_settled=True))
        await wait_until(lambda: scans)
        cluster.faults.begin_fault(0)
        cluster.faults.end_faults()
        await wait_until(lambda: scans[0].is_cancelled)


async def test_moved_data_causes_no_finding(tmp_path):
    async with start_cluster(tmp_path, replica_sets=TWO_SETS) as cluster:
        store = cluster.store
        store.visible_placement = structs.replace(
            store.placement, table=store.placement.table[::-1]
        )
        store.before_replica_read = lambda _: setattr(store, "visible_placement", store.placement)
        progress = await cluster.run_final()
    assert (progress.is_complete, progress.pending_reasons, cluster.ledger.count) == (True, [], 0)


async def test_unfenced_unknown_write_gets_a_second_heal_window(tmp_path):
    async with start_cluster(tmp_path, heal_window=2.0) as cluster:
        stamp = await cluster.write(7, servers=[0], outcome=RecordKind.WRITE_UNKNOWN)
        heal_window_wait = cluster.start_task(cluster.run_final())
        read_counts = []

        def land_write_after_confirmation(server):
            read_counts.append(server)
            # Each scan reads file 0 once per server; the first also reads file 1.
            if len(read_counts) == 3 * 3 + 1:
                cluster.store.apply_write(7, stamp)

        lock = threading.Lock()

        def count_read(server):
            with lock:
                land_write_after_confirmation(server)

        cluster.store.before_replica_read = count_read
        assert (await heal_window_wait).is_complete
    assert (len(read_counts), cluster.ledger.count) == (4 * 3, 0)


async def test_write_that_never_ends_and_failing_reads_are_pending(tmp_path):
    async with start_cluster(tmp_path, final_timeout=FINAL_TIMEOUT) as cluster:
        await cluster.write(7, servers=[0], outcome=None)
        await cluster.write(make_address(1, 300))
        cluster.store.serves_probes = False
        serve_read = cluster.store.serve_read
        cluster.store.serve_read = lambda address, count: (
            address != make_address(1, 300) and serve_read(address, count)
        )
        progress = await cluster.run_final()
    assert (progress.is_complete, cluster.ledger.count) == (False, 0)
    # File 0 has a block that was not compared, so only file 1 is read back.
    assert (progress.replica_blocks_pending, progress.blocks_read_back) == (3, 256)
    assert any("with errors" in reason for reason in progress.pending_reasons)
    assert any("/f1, block 300" in reason for reason in progress.pending_reasons)


async def test_data_without_replica_access_is_no_pass_but_is_read_back(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        store = cluster.store
        store.visible_placement = structs.replace(store.placement, replica_sets=[[]])
        await cluster.write(7, servers=[])
        progress = await cluster.run_final()
    assert ["not compared" in item for item in progress.pending_reasons] == [True]
    assert progress.blocks_read_back == 512
    assert [item[:2] for item in cluster.list_findings()] == [("lost_write", 7)]


@pytest.mark.parametrize("process", ["scanner-1", "judge-0", "bulk-0"])
async def test_process_that_dies_during_the_audit_costs_only_time(tmp_path, monkeypatch, process):
    monkeypatch.setattr(sweep, "BATCH_BLOCKS", 16)
    async with start_cluster(tmp_path) as cluster:
        addresses = range(3, 512, 50)
        for address in addresses:
            await cluster.write(address, servers=[1, 2])
        task = cluster.start_task(cluster.run_final())
        await wait_until(lambda: cluster.ledger.count)
        cluster.stop_process(process)
        if process == "scanner-1":
            await asyncio.sleep(0.2)
            cluster.start_process(process)
        elif process == "bulk-0":
            cluster.faults.begin_fault(0, "client")
            cluster.faults.advance(HOST_LOSS_SECONDS)
        progress = await task
    assert (progress.is_complete, progress.pending_reasons) == (True, [])
    assert cluster.list_findings() == [("replica_mismatch", item, [0]) for item in addresses]


async def test_judge_without_temporary_files_is_replaced_by_another(tmp_path, monkeypatch):
    initialize = expected._ExpectedTreeService.__init__

    def remove_directory(self, context, service):
        initialize(self, context, service)
        if context.index == 0:
            self._directory = tmp_path / "absent"

    monkeypatch.setattr(expected._ExpectedTreeService, "__init__", remove_directory)
    options = {"file_blocks": 1 << 31, "unit_blocks": 256, "prefill_fraction": 0}
    async with start_cluster(
        tmp_path, replica_sets=TWO_SETS, final_timeout=FINAL_TIMEOUT, **options
    ) as cluster:
        await cluster.write(7, servers=[])
        assert (await cluster.run_final()).is_complete
    assert cluster.list_findings() == [("lost_write", 7, [0, 1, 2])]


async def test_lost_history_allows_only_findings_that_need_none(tmp_path, monkeypatch):
    async with start_cluster(tmp_path) as cluster:
        store = cluster.store
        store.apply_write(7, cluster.create_stamp())  # its records were in the lost part
        store.apply_write(8, cluster.create_stamp(), servers=[0])
        store.write_bytes(1, 9, store.read_bytes(1, 10))
        lost = property(lambda _: True, lambda *_: None)
        monkeypatch.setattr(Judge, "history_lost", lost, raising=False)
        assert (await cluster.run_final()).is_complete
    assert [item[:2] for item in cluster.list_findings()] == [("misdirected_block", 9)]


async def test_settled_run_is_audited_without_another_heal_window(tmp_path):
    async with start_cluster(tmp_path, heal_window=WINDOW) as cluster:
        await cluster.write(7, servers=[0, 2])
        cluster.start_task(cluster.auditor.run_final(is_settled=True))
        await wait_until(lambda: cluster.ledger.count)
    assert cluster.list_findings() == [("replica_mismatch", 7, [1])]


async def test_paused_coordinator_does_not_reach_its_deadline(tmp_path):
    async with start_cluster(tmp_path, final_timeout=FINAL_TIMEOUT) as cluster:
        task = await start_final_audit(cluster)
        time.sleep(FINAL_TIMEOUT + 1)  # blocks the event loop, as SIGSTOP would
        assert (await task).is_complete
