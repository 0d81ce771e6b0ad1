"""The comparison of a damaged server that has not ended at the heal deadline."""

import asyncio
import math

import pytest

from stamphunt.audit.evidence.reporter import Reporter
from stamphunt.audit.recheck import scrub
from stamphunt.model.content import PREFILL_STAMP
from stamphunt.model.layout import make_address
from tests.audit.recheck.test_recheck_queue import EARLY, WINDOW, wait_for_generations
from tests.support.audit import start_cluster
from tests.support.nodes import wait_until

FILE_BLOCKS = 4096
OPTIONS = {"file_blocks": FILE_BLOCKS, "prefill_fraction": 1.0, **EARLY}


@pytest.fixture(autouse=True)
def disable_time_limit(monkeypatch):
    monkeypatch.setattr(scrub, "_MAX_OVERDUE_SECONDS", math.inf)


async def wipe_blocks(cluster, addresses):
    """Server 1 lacks `addresses` at its heal deadline, and none of its data is compared yet."""
    await cluster.start_rechecks()
    cluster.faults.begin_fault(1, action="wipe_disk")
    await wait_for_generations(cluster)
    for address in addresses:
        cluster.store.write_bytes(1, address, bytes(4096))
    cluster.faults.end_faults()
    cluster.faults.advance(WINDOW)
    await wait_until(lambda: cluster.faults.health.is_verified(1))


def is_comparison_running():
    return any(task.get_coro().__name__ == "_compare_server" for task in asyncio.all_tasks())


async def test_sequential_comparison_does_not_delay_the_verification(tmp_path, monkeypatch):
    compare_batch = scrub.Scrubber._compare_batch

    async def block_sequential_batch(scrubber, extent_map, cursor, byte_count, set_count):
        if byte_count == scrub._OVERDUE_BATCH_BYTES:
            await asyncio.Event().wait()
        return await compare_batch(scrubber, extent_map, cursor, byte_count, set_count)

    monkeypatch.setattr(scrub.Scrubber, "_compare_batch", block_sequential_batch)
    async with start_cluster(tmp_path, **OPTIONS) as cluster:
        await wipe_blocks(cluster, [])
        assert is_comparison_running()


async def test_blocks_after_the_first_overdue_batch_are_compared(tmp_path):
    addresses = [2000, make_address(1, 1234)]
    async with start_cluster(tmp_path, **OPTIONS) as cluster:
        await wipe_blocks(cluster, addresses)
        await wait_until(lambda: not is_comparison_running() and cluster.ledger.count >= 2)
    assert [item[1:] for item in cluster.list_findings()] == [(item, [1]) for item in addresses]


async def test_end_of_the_data_is_compared_beyond_the_byte_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(scrub, "_MAX_OVERDUE_BYTES", 1 << 20)
    address = make_address(1, FILE_BLOCKS - 1)
    async with start_cluster(tmp_path, **OPTIONS) as cluster:
        await wipe_blocks(cluster, [address])
    assert [item[1:] for item in cluster.list_findings()] == [(address, [1])]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the remainder is only sampled")
async def test_single_late_block_is_found_beyond_the_byte_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(scrub, "_MAX_OVERDUE_BYTES", 1 << 20)
    address = make_address(1, FILE_BLOCKS - 500)  # between the last two samples
    async with start_cluster(tmp_path, **OPTIONS) as cluster:
        await wipe_blocks(cluster, [address])
    assert [item[1:] for item in cluster.list_findings()] == [(address, [1])]


async def test_correct_server_is_verified_after_a_bounded_comparison(tmp_path, monkeypatch):
    monkeypatch.setattr(scrub, "_MAX_OVERDUE_BYTES", 8 << 20)
    async with start_cluster(tmp_path, **OPTIONS | {"file_blocks": 2 * FILE_BLOCKS}) as cluster:
        await wipe_blocks(cluster, [])
        await wait_until(lambda: not is_comparison_running())
        read_bytes = cluster.auditor.get_progress().audited_bytes_by_server["server-1"]
    assert cluster.ledger.count == 0
    assert read_bytes <= (4 + 8) << 20


async def test_heal_time_excludes_the_time_of_the_report(tmp_path, monkeypatch):
    report_replicas = Reporter.report_replicas

    async def report_slowly(reporter, *arguments, **options):
        await report_replicas(reporter, *arguments, **options)
        if options.get("heal_seconds"):
            cluster.faults.advance(WINDOW)

    monkeypatch.setattr(Reporter, "report_replicas", report_slowly)
    async with start_cluster(tmp_path, **OPTIONS) as cluster:
        await wipe_blocks(cluster, [7])
        histogram = cluster.auditor._recheck.totals.heal_histogram
        assert histogram.unhealed_count == 1
        cluster.store.apply_write(7, PREFILL_STAMP)
        await wait_until(lambda: not histogram.unhealed_count)
    assert WINDOW <= histogram.get_heal_times().max_seconds < 1.5 * WINDOW
