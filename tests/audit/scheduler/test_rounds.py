"""Rounds during the load, and their generations."""

import asyncio
import itertools
import os

import numpy as np
import pytest

from stamphunt.audit.expected import service as expected
from stamphunt.audit.scheduler import write_queues
from stamphunt.audit.scheduler.backlog import Backlog, WrittenBatch
from stamphunt.audit.worker import judges
from stamphunt.model.layout import make_address
from stamphunt.model.records import RecordKind
from tests.support.audit import start_cluster
from tests.support.nodes import wait_until

WINDOW = 1000.0  # passes only when a test advances the clock
THREE_SETS = ((0, 1, 2), (1, 2, 3), (3, 4, 0))


async def wait_for_generations(cluster):
    """Return once a generation has been taken that began after this call."""
    count = cluster.auditor.get_progress().round_count
    await wait_until(lambda: cluster.auditor.get_progress().round_count >= count + 2)


async def test_round_reads_only_what_was_written(tmp_path):
    async with start_cluster(
        tmp_path, heal_window=WINDOW, scrub_rate=0, file_blocks=8192
    ) as cluster:
        cluster.start_task(cluster.auditor.run_rounds())
        total = 0
        for addresses in range(0, 8000, 800), range(5, 8000, 200):
            await wait_for_generations(cluster)
            await asyncio.gather(*map(cluster.write, addresses))
            await wait_for_generations(cluster)
            progress = cluster.auditor.get_progress()
            assert progress.audited_bytes_by_server["server-0"] == total * 4096
            total += len(addresses)
            cluster.faults.advance(WINDOW)
            await wait_until(
                lambda total=total: (
                    cluster.auditor.get_progress().replica_blocks_verified == 3 * total
                )
            )
        audited = cluster.auditor.get_progress().audited_bytes_by_server
    assert (set(audited.values()), cluster.ledger.count) == ({50 * 4096}, 0)


async def test_lost_heal_is_reported_after_its_window_without_holding_up_other_sets(tmp_path):
    options = {"heal_window": WINDOW, "scrub_rate": 0, "replica_sets": ((0, 1, 2), (3, 4, 5))}
    async with start_cluster(tmp_path, **options) as cluster:
        cluster.start_task(cluster.auditor.run_rounds())
        cluster.faults.begin_fault(1)
        await cluster.write(7, servers=[0, 2])
        await cluster.write(make_address(1, 7), servers=[3, 4])
        await wait_for_generations(cluster)
        cluster.faults.advance(WINDOW)
        await wait_until(lambda: cluster.ledger.count)
        cluster.faults.end_faults()
        await wait_for_generations(cluster)
        assert cluster.list_findings() == [("replica_mismatch", make_address(1, 7), [5])]
        assert not cluster.faults.health.is_audited([0, 1, 2])
        cluster.faults.advance(WINDOW)
        await wait_until(lambda: cluster.faults.health.is_audited([0, 1, 2]))
    assert cluster.list_findings()[0] == ("replica_mismatch", 7, [1])


async def test_scrub_finds_rot_in_cold_data_once(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        cluster.start_task(cluster.auditor.run_rounds())
        for count, address in enumerate([make_address(1, 200), 3], 1):
            cluster.store.write_bytes(1, address, b"rot", 100)
            await wait_until(lambda count=count: cluster.ledger.count == count)
    assert [item[0] for item in cluster.list_findings()] == ["corrupt_block"] * 2


async def test_scrub_of_a_sparse_store_sees_blocks_written_after_its_first_pass(tmp_path):
    options = {"file_blocks": 1 << 31, "unit_blocks": 256, "prefill_fraction": 0}
    async with start_cluster(tmp_path, replica_sets=THREE_SETS, **options) as cluster:
        cluster.start_task(cluster.auditor.run_rounds())
        addresses = [1 << 30, 5, make_address(1, 1 << 20)]
        for count, address in enumerate(addresses, 1):
            await cluster.write(address)
            await wait_until(
                lambda count=count: (
                    cluster.auditor.get_progress().replica_blocks_verified >= 3 * count
                )
            )
        # No replica has data there, so only the expected tree names these blocks.
        for server, file_index in itertools.product(range(5), range(2)):
            os.truncate(cluster.store.get_path(server, file_index), 0)
            os.truncate(cluster.store.get_path(server, file_index), cluster.layout.file_size)
        await wait_until(lambda: {item[1] for item in cluster.list_findings()} >= set(addresses))


async def test_writes_during_a_fault_are_all_queued_when_others_are_sampled(tmp_path, monkeypatch):
    monkeypatch.setattr(write_queues, "MAX_ROUND_BLOCKS", 36)
    options = {"heal_window": WINDOW, "scrub_rate": 0, "file_blocks": 1 << 31, "unit_blocks": 64}
    async with start_cluster(
        tmp_path, replica_sets=THREE_SETS, prefill_fraction=0, **options
    ) as cluster:
        cluster.faults.begin_fault(4)
        lost = [(3 * index + 2) * 64 + (3 << 20) * index for index in range(10, 20)]
        for address in range(0, 9 * 64, 3 * 64):
            await cluster.write(address, count=64)
        for address in lost:
            await cluster.write(address, servers=[0, 3])
        cluster.start_task(cluster.auditor.run_rounds())
        await wait_for_generations(cluster)
        cluster.faults.end_faults()
        await wait_for_generations(cluster)
        cluster.faults.advance(WINDOW)
        await wait_until(lambda: cluster.faults.health.is_audited([0, 3, 4]))
    assert cluster.list_findings() == [("replica_mismatch", address, [4]) for address in lost]


async def test_replica_that_misses_every_write_of_a_busy_block_is_reported(tmp_path):
    async with start_cluster(tmp_path, scrub_rate=0) as cluster:
        await cluster.write(7, servers=[], outcome=None)  # the block is never quiet
        cluster.start_task(cluster.auditor.run_rounds())
        while not cluster.ledger.count:
            await cluster.write(7, servers=[0, 2])
    (finding,) = cluster.ledger.findings
    assert finding.kind == "replica_mismatch"
    assert [item.server for item in finding.replicas if item.state == "wrong"] == ["server-1"]


@pytest.mark.parametrize("uses_generations", [True, False])
async def test_only_generations_prevent_phantom_mismatches(tmp_path, monkeypatch, uses_generations):
    """The store is correct: its third replica trails by less than the heal window."""
    if not uses_generations:
        for module in expected, judges:
            monkeypatch.setattr(module, "select_quiet", lambda states, _: states.flags >= 0)
    async with start_cluster(tmp_path, heal_window=WINDOW, scrub_rate=0) as cluster:
        addresses = range(0, 512, 37)
        cluster.start_task(cluster.auditor.run_rounds())
        await asyncio.gather(*map(cluster.write, addresses))
        await wait_for_generations(cluster)
        cluster.faults.advance(0.9 * WINDOW)
        outcomes = itertools.cycle([RecordKind.WRITE_ACKNOWLEDGED, None])
        for address, outcome in zip(addresses, outcomes, strict=False):
            await cluster.write(address, servers=[0, 1], outcome=outcome)
        cluster.faults.advance(0.1 * WINDOW)
        await wait_until(
            lambda: cluster.auditor.get_progress().replica_blocks_verified >= 3 * len(addresses)
        )
    assert cluster.ledger.count == (0 if uses_generations else len(addresses))


async def test_concurrent_writes_cause_no_finding(tmp_path):
    async with start_cluster(tmp_path, file_blocks=16, file_count=1, heal_window=0.0) as cluster:

        async def write_block(address, pause_seconds):
            while True:
                stamp = cluster.create_stamp()
                await cluster.append_record(RecordKind.WRITE_INTENT, address, stamp)
                for server in range(3):
                    cluster.store.apply_write(address, stamp, servers=[server])
                    await asyncio.sleep(0.002)
                await cluster.append_record(RecordKind.WRITE_ACKNOWLEDGED, address, stamp)
                await asyncio.sleep(pause_seconds)

        cluster.start_task(cluster.auditor.run_rounds())
        for address in range(16):
            cluster.start_task(write_block(address, address * 0.02))
        await wait_until(lambda: cluster.auditor.get_progress().replica_blocks_verified > 600)
    assert cluster.ledger.count == 0


def test_backlog_is_bounded_and_keeps_what_is_not_yet_due():
    backlog = Backlog(capacity=10)
    for seconds in range(5):
        backlog.add_blocks(
            WrittenBatch(seconds - 1, seconds, np.arange(4) + 10 * seconds), cutoff_seconds=-1
        )
    assert backlog.block_count == 10
    assert backlog.take_blocks(cutoff_seconds=0, limit=3).addresses.tolist() == [0, 1, 2]
    backlog.add_blocks(WrittenBatch(4, 5, np.arange(4) + 50), cutoff_seconds=0)
    assert backlog.take_blocks(5, 100).addresses.tolist() == [
        10,
        11,
        12,
        13,
        20,
        21,
        50,
        51,
        52,
        53,
    ]
    assert backlog.block_count == 0
