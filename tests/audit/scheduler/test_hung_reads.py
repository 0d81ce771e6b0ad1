"""Hung reads and spreading damage do not delay a verdict that is already `fail`."""

import asyncio

import pytest

from stamphunt.audit import hung_reads, timeouts
from stamphunt.findings.ledger import FindingLedger
from stamphunt.model.findings import FindingKind
from stamphunt.model.scenario import Waiver
from tests.support.audit import start_cluster
from tests.support.chunk_store import ChunkStore

CHUNKS = {"store_type": ChunkStore, "unit_blocks": 32, "final_timeout": 600.0}


@pytest.fixture(autouse=True)
def shorten_hung_read_limit(monkeypatch):
    monkeypatch.setattr(hung_reads, "HUNG_READ_SECONDS", 0.2)


async def test_hung_reads_of_a_lost_extent_end_the_read_back(tmp_path):
    async with start_cluster(tmp_path, **CHUNKS) as cluster:
        await cluster.write(400)
        cluster.store.get_servers(400).clear()
        cluster.store.invert_byte(2, 40)
        cluster.store.error_seconds = 3600
        progress = await asyncio.wait_for(cluster.run_final(), 60)  # a read's timeout is 100 s
    assert sorted(cluster.list_findings()) == [
        ("corrupt_block", 40, [2]),
        ("missing_replica", 400, []),
    ]
    assert any("read-back was stopped" in reason for reason in progress.pending_reasons)


async def test_slow_read_is_awaited_if_all_findings_are_waived(tmp_path):
    async with start_cluster(tmp_path, **CHUNKS) as cluster:
        waiver = Waiver(kind=FindingKind.CORRUPT_BLOCK, reason="known")
        cluster.ledger = cluster.collector.ledger = FindingLedger(cluster.layout, [waiver])
        store, serve_read = cluster.store, cluster.store.serve_read
        store.invert_byte(2, 40)

        def fail_once(address, count):
            store.serve_read = serve_read

        store.serve_read, store.error_seconds = fail_once, 1.5
        progress = await cluster.run_final()
    assert cluster.list_findings() == [("corrupt_block", 40, [2])]
    assert (progress.is_complete, progress.pending_reasons) == (True, [])


async def test_hung_reads_that_block_placement_queries_do_not_delay_the_verdict(tmp_path):
    """A mount of MooseFS has ten threads, which serve both."""
    async with start_cluster(tmp_path, **CHUNKS) as cluster:
        store = cluster.store
        await cluster.write(400)
        store.invert_byte(2, 40)

        def block_mount(address, count):
            store.unknown_chunks.add(store.get_chunk(address))

        store.serve_read, store.error_seconds = block_mount, 3600
        progress = await cluster.run_final()
    assert cluster.list_findings() == [("corrupt_block", 40, [2])]
    assert progress.pending_reasons == [
        "the read-back was stopped after the first unreadable blocks"
    ]


async def test_failed_run_waits_for_a_limited_time_in_total(tmp_path, monkeypatch):
    monkeypatch.setattr(timeouts, "_FAILED_RUN_EXTRA_SECONDS", 0.0)
    async with start_cluster(tmp_path, **CHUNKS) as cluster:
        await cluster.write(400)
        cluster.store.invert_byte(2, 40)
        cluster.store.unknown_chunks.add(cluster.store.get_chunk(400))
        progress = await asyncio.wait_for(cluster.run_final(), 60)
    assert cluster.list_findings() == [("corrupt_block", 40, [2])]
    assert not progress.is_complete
    assert any("the run has failed, and it waited" in text for text in progress.pending_reasons)
