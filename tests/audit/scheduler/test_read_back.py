"""What the read-back proves when reads fail or a client's view of a file is wrong."""

import asyncio
import random

import pytest

from stamphunt.audit import route_probes, timeouts
from stamphunt.audit.scanner import readback
from stamphunt.model.file_observation import FileObservation, FileObservationKind
from stamphunt.model.layout import make_address
from stamphunt.model.records import RecordKind
from tests.support.audit import start_cluster
from tests.support.nodes import wait_until

FINAL_TIMEOUT = 6.0
FILE_SIZE = 512 * 4096


def fail_reads(store, is_failing):
    serve_read = store.serve_read
    store.serve_read = lambda address, count: (
        not is_failing(range(address, address + count)) and serve_read(address, count)
    )


async def test_acknowledged_block_that_no_client_can_read_is_unreadable(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        lost = [7, make_address(1, 300)]
        await cluster.write(lost[1])
        fail_reads(cluster.store, lambda addresses: any(item in addresses for item in lost))
        progress = await cluster.run_final()
    assert (progress.is_complete, progress.pending_reasons) == (True, [])
    assert cluster.list_findings() == [("unreadable_block", address, []) for address in lost]
    assert all(item.source == "read_back" and item.request for item in cluster.ledger.findings)


@pytest.mark.parametrize("error_seconds", [1.0, 1000.0])
async def test_total_loss_ends_the_audit_without_waiting_for_each_error(
    tmp_path, monkeypatch, error_seconds
):
    """The probe file is lost too, and reading everything would take hours."""
    monkeypatch.setattr(timeouts, "_MAX_READ_TIMEOUT_SECONDS", 1.5)
    options = {"block_size": 512, "file_blocks": 1 << 17, "compare_replicas": False}
    async with start_cluster(tmp_path, **options) as cluster:
        store = cluster.store
        store.error_seconds, store.serves_probes, store.serves_new_files = (
            error_seconds,
            False,
            True,
        )
        fail_reads(store, lambda _: True)
        progress = await cluster.run_final()
    assert {group.kind for group in cluster.ledger.get_groups()} == {"unreadable_block"}
    assert progress.is_complete and "was stopped" in progress.pending_reasons[0]
    assert cluster.ledger.count < 1000


@pytest.mark.parametrize("cause", ["one host", "random errors", "short outage"])
async def test_reads_that_succeed_elsewhere_or_later_are_no_finding(tmp_path, cause):
    async with start_cluster(tmp_path, final_timeout=FINAL_TIMEOUT, heal_window=50.0) as cluster:
        store, generator, errors = cluster.store, random.Random(1), iter(range(12))
        if cause == "one host":
            store.failing_hosts = [0]
        elif cause == "random errors":
            fail_reads(store, lambda _: generator.random() < 0.6)
        else:
            fail_reads(store, lambda addresses: 7 in addresses and next(errors, None) is not None)
        await cluster.auditor.run_final(is_settled=True)
        progress = cluster.auditor.get_progress()
    assert (cluster.ledger.count, progress.blocks_read_back) == (0, 512)
    assert progress.is_complete == (cause != "one host")
    assert all("client 0 cannot read" in reason for reason in progress.pending_reasons)


@pytest.mark.parametrize("cause", ["open fault", "unacknowledged"])
async def test_failing_reads_that_prove_no_loss_are_pending(tmp_path, cause):
    # With replicas to compare, no read-back would begin during the fault.
    options = {"final_timeout": FINAL_TIMEOUT, "compare_replicas": cause != "open fault"}
    async with start_cluster(tmp_path, **options) as cluster:
        if cause == "open fault":
            await cluster.write(300)
            cluster.faults.begin_fault(1)
        else:
            await cluster.write(300, outcome=RecordKind.WRITE_UNKNOWN)
        fail_reads(cluster.store, lambda addresses: 300 in addresses)
        progress = await cluster.run_final()
    assert (progress.is_complete, cluster.ledger.count) == (False, 0)
    assert any("/f0, block 300" in reason for reason in progress.pending_reasons)


@pytest.mark.parametrize("client_index", [0, 1])
@pytest.mark.parametrize("prefill_fraction", [0, 0.5])
@pytest.mark.parametrize(
    ("observation", "kind", "size"),
    [
        (FileObservation(FileObservationKind.END_OF_FILE, 0), "wrong_size", None),
        (
            FileObservation(FileObservationKind.WRONG_SIZE, 2 * FILE_SIZE),
            "wrong_size",
            2 * FILE_SIZE,
        ),
        (FileObservation(FileObservationKind.MISSING_FILE, 0), "missing_file", None),
    ],
)
async def test_every_file_is_checked_through_every_route(
    tmp_path, observation, kind, size, prefill_fraction, client_index
):
    async with start_cluster(tmp_path, prefill_fraction=prefill_fraction) as cluster:
        cluster.store.file_observations[client_index, 1] = observation
        progress = await cluster.run_final()
    assert (progress.is_complete, progress.pending_reasons) == (True, [])
    (finding,) = cluster.ledger.findings
    assert (finding.kind, finding.file, finding.found_size) == (
        kind,
        cluster.layout.get_path(1),
        size,
    )
    assert finding.request.host == f"client host {client_index}"


async def test_client_only_qualification_reads_no_replica(tmp_path):
    async with start_cluster(tmp_path, compare_replicas=False) as cluster:
        cluster.store.answers_placement = False
        rounds = cluster.start_task(cluster.auditor.follow_heals())
        await cluster.write(7, servers=[2])
        await cluster.write(8, servers=[])
        await asyncio.sleep(0.5)
        rounds.cancel()
        progress = await cluster.run_final()
    assert (progress.is_complete, progress.pending_reasons) == (True, [])
    assert (progress.blocks_read_back, progress.replica_blocks_pending) == (512, 0)
    assert not any(progress.audited_bytes_by_server.values())
    assert cluster.list_findings() == [("lost_write", 8, [])]


@pytest.mark.parametrize("options", [{"compare_replicas": False}, {"interval": 0}])
async def test_without_rechecks_a_server_counts_as_verified_at_its_deadline(tmp_path, options):
    async with start_cluster(tmp_path, heal_window=1000.0, **options) as cluster:
        cluster.start_task(cluster.auditor.follow_heals())
        cluster.faults.begin_fault(1)
        cluster.faults.end_faults()
        await asyncio.sleep(0.5)
        assert not cluster.faults.health.is_verified(1)
        cluster.faults.advance(1000.0)
        await wait_until(lambda: cluster.faults.health.is_verified(1), 20)


async def test_hung_mount_gets_a_bounded_number_of_reads(tmp_path, monkeypatch):
    monkeypatch.setattr(timeouts, "_MAX_READ_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(readback, "_MAX_HUNG_SESSIONS", 0.25)
    monkeypatch.setattr(route_probes, "_PROBE_TIMEOUT_SECONDS", 0.01)
    async with start_cluster(tmp_path) as cluster:
        store, requests = cluster.store, []
        store.error_seconds, store.serves_probes = 1000.0, False
        store.serve_read = lambda *request: requests.append(request)
        cluster.start_task(cluster.run_final())
        await wait_until(
            lambda: "not returned" in str(cluster.auditor.get_progress().pending_reasons)
        )
    assert len(requests) <= 2 * (8 + 32) and cluster.ledger.count == 0


async def test_file_sizes_are_checked_on_a_live_host_with_an_open_fault(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        cluster.faults.begin_fault(1, "client")
        wrong_size = FileObservation(FileObservationKind.WRONG_SIZE, 2 * cluster.layout.file_size)
        cluster.store.file_observations = {(1, 0): wrong_size}
        assert (await cluster.run_final()).is_complete
    assert [finding.kind for finding in cluster.ledger.findings] == ["wrong_size"]


async def test_outage_of_the_checker_does_not_use_up_the_final_timeout(tmp_path):
    async with start_cluster(tmp_path, final_timeout=1.0) as cluster:
        cluster.auditor.is_checker_unavailable = lambda: True
        cluster.store.answers_placement = False
        task = cluster.start_task(cluster.run_final())
        await asyncio.wait([task], timeout=3)
        cluster.store.answers_placement = True
        assert (await task).is_complete
