"""From a wrong copy to its finding, with real observers. The damage lasts until it is reported."""

import asyncio
import itertools
import math
import os
from functools import partial

import pytest
from msgspec import structs

from stamphunt.audit import scrub
from stamphunt.audit.evidence.reporter import Reporter
from stamphunt.audit.observer import shard
from stamphunt.findings.ledger import FindingLedger
from stamphunt.findings.table import extract_facts
from stamphunt.model.content import PREFILL_STAMP
from stamphunt.model.layout import make_address
from stamphunt.model.records import RecordKind
from stamphunt.model.scenario import Waiver
from stamphunt.runtime.exemptions import ExemptionCounter
from tests.audit.scheduler.test_moving_extents import CHUNKS, THREE_SETS, assert_complete
from tests.support.audit import start_cluster
from tests.support.fault_simulation import create_event
from tests.support.nodes import wait_until
from tests.support.observers import SHORT_WINDOW, start_observers, wait_for_polls

pytestmark = pytest.mark.usefixtures("disable_read_timeouts")

WINDOW = SHORT_WINDOW["heal_window"]
OVERDUE_WIPE = {"file_blocks": 4096, "prefill_fraction": 1.0, "heal_window": 0.01, "scrub_rate": 0}


async def wait_for_findings(cluster, expected):
    await wait_until(lambda: cluster.list_findings() == expected)


async def leave_stale_copy(cluster):
    stamp = await cluster.write(7, servers=[0, 2])
    await wait_for_findings(cluster, [("replica_mismatch", 7, [1])])
    return stamp


def count_watched_blocks(cluster):
    return len(cluster.auditor._heals._watched)


async def test_late_heal_replaces_its_finding_once_also_after_a_restart(tmp_path):
    async with start_cluster(tmp_path, **SHORT_WINDOW) as cluster:
        await start_observers(cluster)
        cluster.faults.begin_fault(1)
        stamp = await cluster.write(7, servers=[0, 2])
        cluster.faults.end_faults()
        await wait_for_findings(cluster, [("replica_mismatch", 7, [1])])
        await wait_until(lambda: cluster.faults.health.is_verified(1))
        cluster.store.apply_write(7, stamp)
        await wait_for_findings(cluster, [("late_heal", 7, [1])])
        cluster.start_coordinator()
        await cluster.collector.load()
        await start_observers(cluster)
        await cluster.heal_accounts.end_period()
        await cluster.auditor.flush_violations()
    (finding,), times = cluster.ledger.findings, cluster.auditor.get_progress().heal_times
    assert (finding.kind, cluster.ledger.count) == ("late_heal", 1)
    assert (times.fault_count, times.unhealed_fault_count) == (1, 0)
    assert WINDOW < finding.heal_seconds <= times.max_seconds + 0.001


@pytest.mark.parametrize("repair", ["overwrite", "second fault", "read-back"])
async def test_repair_by_another_event_is_no_late_heal(tmp_path, repair):
    async with start_cluster(tmp_path, **SHORT_WINDOW) as cluster:
        task = await start_observers(cluster)
        stamp, serve_read = await leave_stale_copy(cluster), cluster.store.serve_read
        await wait_until(lambda: count_watched_blocks(cluster))

        def repair_and_read(address, count):
            cluster.store.apply_write(7, stamp)
            return serve_read(address, count)

        if repair == "overwrite":
            await cluster.write(7)
        elif repair == "second fault":
            cluster.faults.begin_fault(1)
            await wait_until(lambda: not count_watched_blocks(cluster))
            cluster.store.apply_write(7, stamp)
            cluster.faults.end_faults()
        else:
            cluster.store.serve_read = repair_and_read
            task.cancel()
            await cluster.run_final()
            cluster.start_task(cluster.auditor.follow_heals())
        await wait_until(lambda: not count_watched_blocks(cluster))
        await cluster.auditor.flush_violations()
    assert cluster.list_findings() == [("replica_mismatch", 7, [1])]


async def test_final_audit_waits_for_the_late_heal_of_a_block_that_no_sample_has(
    tmp_path, monkeypatch
):
    monkeypatch.setattr("stamphunt.audit.heal_follower.get_late_heal_wait", lambda _: 1000)
    async with start_cluster(tmp_path, **SHORT_WINDOW) as cluster:
        (await start_observers(cluster)).cancel()
        cluster.store.write_bytes(1, 7, bytes(4096))
        task = cluster.start_task(cluster.auditor.run_final())
        await wait_until(lambda: "late_heal" in cluster.auditor.get_progress().waiting_for)
        assert cluster.list_findings() == [("replica_mismatch", 7, [1])]
        assert not cluster.store.read_back_counts
        cluster.store.apply_write(7, PREFILL_STAMP)
        await task
    assert cluster.list_findings() == [("late_heal", 7, [1])]


async def test_finding_has_the_invalid_bytes_although_they_are_gone_at_its_report(
    tmp_path, monkeypatch
):
    report_replicas = Reporter.report_replicas

    async def repair_and_report(reporter, *arguments):
        cluster.store.apply_write(7, stamp)
        await report_replicas(reporter, *arguments)

    monkeypatch.setattr(Reporter, "report_replicas", repair_and_report)
    async with start_cluster(tmp_path, **SHORT_WINDOW) as cluster:
        await start_observers(cluster)
        stamp = await cluster.write(7, outcome=None)
        cluster.store.invert_byte(1, 7, 77)
        await cluster.append_record(RecordKind.WRITE_ACKNOWLEDGED, 7, stamp)
        await wait_for_findings(cluster, [("corrupt_block", 7, [1])])
    (finding,) = cluster.ledger.findings
    assert (len(finding.found_bytes), finding.first_wrong_byte) == (4096, 77)


@pytest.mark.parametrize(
    ("stopped_servers", "written_servers", "may_be_lost"),
    [([0], [0, 2], False), ([0, 2], [0, 2], True)],
)
async def test_stale_copy_is_reported_while_its_peers_cannot_be_read(
    tmp_path, stopped_servers, written_servers, may_be_lost
):
    async with start_cluster(tmp_path, **SHORT_WINDOW) as cluster:
        await start_observers(cluster)
        for server in stopped_servers:
            cluster.stop_process(f"scanner-{server}")
        await cluster.write(7, servers=written_servers)
        await wait_for_findings(cluster, [("replica_mismatch", 7, [1, *stopped_servers])])
    (finding,) = cluster.ledger.findings
    states = [item.state for item in finding.replicas]
    assert (states[0], states.count("unreachable")) == ("wrong", len(stopped_servers))
    ledger = FindingLedger(cluster.layout, [Waiver(kind=finding.kind, reason="known")])
    ledger.add_finding(finding)
    assert [group.unclassified_count for group in ledger.get_groups()] == [may_be_lost]


@pytest.mark.parametrize("is_partial", [False, True])
async def test_lost_write_is_one_finding_after_a_partial_read(tmp_path, is_partial):
    async with start_cluster(tmp_path, **SHORT_WINDOW) as cluster:
        task = await start_observers(cluster)
        if is_partial:
            cluster.stop_process("scanner-0")
        await cluster.write(7, servers=[])
        await wait_until(lambda: cluster.ledger.count)
        if is_partial:
            cluster.start_process("scanner-0")
        task.cancel()
        await cluster.run_final()
    assert cluster.list_findings() == [("lost_write", 7, [0, 1, 2])]


@pytest.mark.parametrize("is_partial", [False, True])
async def test_unread_copy_does_not_rule_out_the_action_of_a_waiver(tmp_path, is_partial):
    async with start_cluster(tmp_path, **SHORT_WINDOW) as cluster:
        await start_observers(cluster)
        if is_partial:
            cluster.stop_process("scanner-0")
        for server in range(3):
            cluster.store.write_bytes(server, 7, b"x" * cluster.layout.block_size)
        await cluster.write(7, servers=[])
        await wait_until(lambda: cluster.ledger.findings)
    (finding,), kill = cluster.ledger.findings, create_event(1, 0.0, None)
    assert extract_facts(structs.replace(finding, faults=[kill])).check_action("kill") is not False


async def test_lost_heal_is_reported_without_waiting_for_another_sets_fault(tmp_path):
    options, other = {"replica_sets": ((0, 1, 2), (3, 4, 5))}, make_address(1, 7)
    async with start_cluster(tmp_path, **options, **SHORT_WINDOW) as cluster:
        await start_observers(cluster)
        cluster.faults.begin_fault(1)
        await cluster.write(7, servers=[0, 2])
        await cluster.write(other, servers=[3, 4])
        await wait_for_findings(cluster, [("replica_mismatch", other, [5])])
        cluster.faults.end_faults()
        await wait_until(lambda: cluster.ledger.count == 2)
    assert cluster.list_findings()[0] == ("replica_mismatch", 7, [1])


async def test_replica_that_misses_every_write_of_a_busy_block_is_reported(tmp_path):
    async with start_cluster(tmp_path, **SHORT_WINDOW) as cluster:
        await cluster.write(7, servers=[], outcome=None)  # the block is never quiescent
        await start_observers(cluster)

        async def write_until_reported():
            await cluster.write(7, servers=[0, 2])
            return cluster.ledger.findings

        await wait_until(write_until_reported)
    (finding,) = cluster.ledger.findings
    assert finding.kind == "replica_mismatch"
    assert [item.server for item in finding.replicas if item.state == "wrong"] == ["server-1"]


async def test_concurrent_writes_cause_no_finding_without_a_heal_window(tmp_path):
    async with start_cluster(tmp_path, file_blocks=16, file_count=1, heal_window=0.0) as cluster:

        async def write_block(address, pause_seconds):
            while True:
                stamp = cluster.create_stamp()
                await cluster.append_record(RecordKind.WRITE_INTENT, address, stamp)
                for server in range(3):
                    cluster.store.apply_write(address, stamp, servers=[server])
                    await asyncio.sleep(0.002)
                # Unlike a relay's, this outcome has no time, so it gets that of the last record.
                await cluster.history.take_generation()
                await cluster.append_record(RecordKind.WRITE_ACKNOWLEDGED, address, stamp)
                await asyncio.sleep(pause_seconds)

        await start_observers(cluster)
        for address in range(16):
            cluster.start_task(write_block(address, address * 0.02))
        read_bytes = cluster.auditor._environment.workers.statistics.read_bytes
        await wait_until(lambda: read_bytes[0] > 200 * 4096)
        await cluster.auditor.flush_violations()
    assert cluster.ledger.count == 0


async def test_scrub_finds_rot_in_cold_data_once(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        await start_observers(cluster)
        for count, address in enumerate([make_address(1, 200), 3], 1):
            cluster.store.write_bytes(1, address, b"rot", 100)
            await wait_until(lambda count=count: cluster.ledger.count == count)
    assert [item[0] for item in cluster.list_findings()] == ["corrupt_block"] * 2


async def test_scrub_of_a_sparse_store_sees_blocks_written_after_its_first_pass(tmp_path):
    options = {"file_blocks": 1 << 31, "unit_blocks": 256, "prefill_fraction": 0}
    async with start_cluster(tmp_path, replica_sets=THREE_SETS, **options) as cluster:
        await start_observers(cluster)
        addresses = [1 << 30, 5, make_address(1, 1 << 20)]
        for address in addresses:
            await cluster.write(address)
            await wait_for_polls(cluster)
        # No replica has data there, so only the expected tree names these blocks.
        for server, file_index in itertools.product(range(5), range(2)):
            os.truncate(cluster.store.get_path(server, file_index), 0)
            os.truncate(cluster.store.get_path(server, file_index), cluster.layout.file_size)
        await wait_until(lambda: {item[1] for item in cluster.list_findings()} >= set(addresses))


def limit_overdue_comparison(monkeypatch, byte_count):
    budget_type = partial(scrub._OverdueBudget, byte_count, seconds=math.inf)
    monkeypatch.setattr(scrub, "_OverdueBudget", budget_type)


async def test_blocks_of_a_wiped_server_are_compared_after_its_deadline(tmp_path, monkeypatch):
    monkeypatch.setattr(shard, "_INITIAL_BLOCKS", 0)  # so that only the scrub reads these blocks
    limit_overdue_comparison(monkeypatch, scrub._MAX_OVERDUE_BYTES)
    async with start_cluster(tmp_path, **OVERDUE_WIPE) as cluster:
        await start_observers(cluster)
        cluster.faults.begin_fault(1, action="wipe_disk")
        for address in (addresses := [2000, make_address(1, 4095)]):
            cluster.store.write_bytes(1, address, bytes(4096))
        cluster.faults.end_faults()
        await wait_for_findings(cluster, [("replica_mismatch", item, [1]) for item in addresses])


async def test_comparison_of_a_wiped_server_that_reaches_its_limit_is_counted(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(shard, "_INITIAL_BLOCKS", 0)  # so that only the scrub reads
    limit_overdue_comparison(monkeypatch, 1 << 20)
    async with start_cluster(tmp_path, **OVERDUE_WIPE | {"heal_window": 0.0}) as cluster:
        await start_observers(cluster)
        cluster.faults.begin_fault(1, action="wipe_disk")
        cluster.faults.end_faults()
        counts = await wait_until(ExemptionCounter(cluster.context).load_totals)
        await wait_until(lambda: cluster.faults.health.is_verified(1))
        read_bytes = cluster.auditor.get_progress().audited_bytes_by_server["server-1"]
    assert (counts, cluster.ledger.count) == ({"recheck_limit": 1}, 0)
    assert 0 < read_bytes <= cluster.layout.file_size


async def test_end_of_a_wiped_servers_data_is_sampled_beyond_the_byte_limit(tmp_path, monkeypatch):
    limit_overdue_comparison(monkeypatch, 1 << 20)
    async with start_cluster(tmp_path, **OVERDUE_WIPE) as cluster:
        await start_observers(cluster)
        cluster.faults.begin_fault(1, action="wipe_disk")
        cluster.store.write_bytes(1, first := make_address(1, 4096 - 256), bytes(256 * 4096))
        cluster.faults.end_faults()
        await wait_until(cluster.list_findings)
    for kind, address, servers in cluster.list_findings():
        assert (kind, address >= first, servers) == ("replica_mismatch", True, [1])


@pytest.mark.parametrize("is_restored", [False, True])
async def test_extent_that_lacks_a_copy_is_one_finding(tmp_path, is_restored):
    async with start_cluster(tmp_path, **CHUNKS, **SHORT_WINDOW) as cluster:
        store, store.version = cluster.store, 1
        task = await start_observers(cluster)
        await cluster.write(9, count=4)
        await wait_for_polls(cluster)
        store.remove_copy(7, 2)
        await wait_until(lambda: count_watched_blocks(cluster) > 1)
        if is_restored:
            store.add_copy(7, 4)
            await wait_until(lambda: any(item.heal_seconds for item in cluster.ledger.findings))
        task.cancel()
        assert_complete(await cluster.run_final())
    (finding,) = cluster.ledger.findings
    assert (finding.kind, finding.address) == ("late_heal" if is_restored else "missing_replica", 0)
    assert "only 2 of 3 copies" in finding.summary
