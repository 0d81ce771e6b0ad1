"""A copy's heal deadline depends on its own block and servers, and on nothing else."""

import itertools
import math

import numpy as np
import pytest
from msgspec import structs

from stamphunt.audit.extent_map import ExtentMap
from stamphunt.audit.locator import Locator
from stamphunt.audit.recheck.unreported_writes import UnequalCopies
from stamphunt.audit.worker.judges import Judges
from stamphunt.findings.ledger import FindingLedger
from stamphunt.model.content import PREFILL_STAMP, make_stamp
from stamphunt.model.findings import Operation, Stamp
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.model.layout import make_address
from stamphunt.model.records import RecordKind
from stamphunt.model.scenario import Waiver
from stamphunt.model.timing import OperationTiming
from tests.audit.recheck.test_recheck_queue import (
    EARLY,
    WINDOW,
    list_held_blocks,
    wait_for_generations,
)
from tests.audit.scheduler.test_moving_extents import CHUNKS
from tests.support.audit import start_cluster
from tests.support.nodes import wait_until


async def leave_stale_copy(cluster):
    await cluster.write(7, servers=[0, 2])
    await wait_until(lambda: 7 in list_held_blocks(cluster))
    await wait_for_generations(cluster)


async def test_stall_postpones_only_the_deadlines_of_its_own_servers(tmp_path):
    other_address = make_address(1, 7)
    async with start_cluster(tmp_path, replica_sets=((0, 1, 2), (2, 3, 4)), **EARLY) as cluster:
        cluster.faults.health = ReplicaSetHealth(WINDOW, {"server": [4, 3, 2, 1, 0]})
        await cluster.start_rechecks()
        await cluster.write(other_address, servers=[2, 3])
        await leave_stale_copy(cluster)
        cluster.faults.add_stall(now := cluster.faults.get_time(), now + WINDOW / 2)
        cluster.faults.advance(WINDOW)
        await wait_until(lambda: cluster.ledger.count)
        await wait_for_generations(cluster)
        assert cluster.list_findings() == [("replica_mismatch", 7, [1])]
        cluster.faults.advance(WINDOW / 2)
        await wait_until(lambda: cluster.ledger.count == 2)
    assert cluster.list_findings()[1] == ("replica_mismatch", other_address, [4])


@pytest.mark.parametrize("stopped_servers", [[0], [0, 2]])
async def test_stale_copy_is_reported_while_its_peers_cannot_be_read(tmp_path, stopped_servers):
    async with start_cluster(tmp_path, **EARLY) as cluster:
        await cluster.start_rechecks()
        await leave_stale_copy(cluster)
        for server in stopped_servers:
            cluster.stop_process(f"scanner-{server}")
        cluster.faults.advance(WINDOW)
        await wait_until(lambda: cluster.ledger.count)
    assert cluster.list_findings() == [("replica_mismatch", 7, [1, *stopped_servers])]
    states = [item.state for item in cluster.ledger.findings[0].replicas]
    assert (states[0], states.count("unreachable")) == ("wrong", len(stopped_servers))


async def test_crash_of_an_unreadable_peer_postpones_the_deadline(tmp_path):
    async with start_cluster(tmp_path, **EARLY) as cluster:
        await cluster.start_rechecks()
        await leave_stale_copy(cluster)
        cluster.stop_process("scanner-0")
        cluster.faults.unreported_servers.append(0)
        cluster.faults.advance(WINDOW)
        await wait_until(lambda: cluster.faults.events)
        await wait_for_generations(cluster)
    assert cluster.ledger.count == 0


def change_version_repeatedly(monkeypatch, queries_per_version):
    query_locations = Locator.query_locations
    versions = (2 + count // queries_per_version for count in itertools.count())

    async def query_new_versions(locator, extent_group):
        locations, version = (
            (await query_locations(locator, extent_group)).locations,
            next(versions),
        )
        return ExtentMap(
            extent_group, [structs.replace(item, version=version) for item in locations]
        )

    monkeypatch.setattr(Locator, "query_locations", query_new_versions)


async def test_stale_copy_is_reported_while_its_peers_keep_moving(tmp_path, monkeypatch):
    change_version_repeatedly(monkeypatch, queries_per_version=1)
    async with start_cluster(tmp_path, **EARLY) as cluster:
        await cluster.start_rechecks()
        await leave_stale_copy(cluster)
        cluster.faults.advance(WINDOW)
        await wait_until(lambda: cluster.ledger.count)
    assert cluster.list_findings() == [("replica_mismatch", 7, [1])]


@pytest.mark.parametrize(
    "queries_per_version",
    [
        4,
        pytest.param(
            1,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a move away and back explains zeros"
            ),
        ),
    ],
)
async def test_zeroed_copy_is_reported_while_its_peers_keep_moving(
    tmp_path, monkeypatch, queries_per_version
):
    change_version_repeatedly(monkeypatch, queries_per_version)
    async with start_cluster(tmp_path, **EARLY) as cluster:
        driver = cluster.auditor._recheck
        await cluster.write(7)
        cluster.store.write_bytes(1, 7, bytes(cluster.layout.block_size))
        generation = await driver._environment.take_generation()
        cluster.faults.advance(WINDOW)
        for _ in range(4):
            await driver._overdue._confirm_blocks(np.array([7]), generation)
    assert cluster.list_findings() == [("replica_mismatch", 7, [1])]


@pytest.mark.parametrize(
    ("next_event", "expected_count"), [("none", 0), ("write", 0), ("deadline", 1)]
)
async def test_unfenced_write_may_zero_a_copy(tmp_path, next_event, expected_count):
    """The store zeroes the copy on server 1 with each write, and fills it later."""
    async with start_cluster(tmp_path, **EARLY) as cluster:
        driver, zeros = cluster.auditor._recheck, bytes(cluster.layout.block_size)
        stamp = await cluster.write(7, servers=[0, 2], outcome=RecordKind.WRITE_UNKNOWN)
        cluster.store.write_bytes(1, 7, zeros)
        generation = await driver._environment.take_generation()
        cluster.faults.advance(WINDOW)
        await driver._overdue._confirm_blocks(np.array([7]), generation)
        (undecided,) = driver._overdue._undecided
        cluster.faults.advance(WINDOW)
        if next_event == "write":
            await cluster.append_record(RecordKind.WRITE_FENCED, 7, stamp)
            await cluster.write(7, servers=[0, 2])
        await driver.comparator.recheck_blocks(
            undecided, 0 if next_event == "deadline" else math.inf
        )
    assert cluster.ledger.count == expected_count


@pytest.mark.parametrize(("written_servers", "finding_count"), [([0], 1), ([0, 1, 2], 0)])
async def test_copies_that_differ_at_a_write_fence_stay_queued(
    tmp_path, written_servers, finding_count
):
    """The unknown write is overdue before its fence is, and every copy is legal by itself."""
    async with start_cluster(tmp_path, **EARLY) as cluster:
        await cluster.start_rechecks()
        stamp = await cluster.write(7, servers=written_servers, outcome=RecordKind.WRITE_UNKNOWN)
        for _ in range(2):
            await wait_for_generations(cluster)
        cluster.faults.advance(0.6 * WINDOW)
        await cluster.append_record(RecordKind.WRITE_FENCED, 7, stamp)
        for expected_count in 0, finding_count:
            await wait_for_generations(cluster)
            cluster.faults.advance(0.6 * WINDOW)
            await wait_until(lambda count=expected_count: cluster.ledger.count >= count)
            for _ in range(3):
                await wait_for_generations(cluster)
            assert cluster.ledger.count == expected_count


@pytest.mark.parametrize(("written_servers", "may_be_lost"), [([0], True), ([0, 2], False)])
async def test_waiver_covers_a_partial_comparison_only_with_a_correct_copy(
    tmp_path, written_servers, may_be_lost
):
    async with start_cluster(tmp_path, **EARLY) as cluster:
        driver = cluster.auditor._recheck
        await cluster.write(7, servers=written_servers)
        generation = await driver._environment.take_generation()
        cluster.faults.advance(WINDOW)
        await driver._overdue._confirm_single_copies(np.array([7]), generation, {0})
    (finding,) = cluster.ledger.findings
    assert [item.server for item in finding.replicas if item.state == "unreachable"] == ["server-0"]
    ledger = FindingLedger(cluster.layout, [Waiver(kind=finding.kind, reason="known")])
    ledger.add_finding(finding)
    (group,) = ledger.get_groups()
    assert (group.kind, group.unclassified_count) == ("replica_mismatch", may_be_lost)


@pytest.mark.parametrize(("read_share", "is_expected_due"), [(0.5, False), (1.1, True)])
async def test_late_confirmation_keeps_the_heal_window_of_a_new_copy(
    tmp_path, read_share, is_expected_due
):
    heal_window = 100.0
    async with start_cluster(tmp_path, heal_window=heal_window, **CHUNKS) as cluster:
        driver, locator, addresses = (
            cluster.auditor._recheck,
            cluster.investigator.locator,
            np.array([7]),
        )
        await cluster.write(7)
        await locator.cache.refresh()
        generation = await driver._environment.take_generation()
        cluster.faults.advance(heal_window)
        cluster.store.move_copy(7, 2, 4)
        await locator.cache.refresh()
        read_seconds = cluster.faults.get_time() + read_share * heal_window
        cluster.faults.advance(3 * heal_window)
        is_due = await driver.comparator.confirm_earlier_read(
            await locator.locate_blocks(addresses),
            addresses,
            np.full((3, 1), PREFILL_STAMP),
            generation,
            read_seconds,
        )
    assert is_due[:, 0].tolist() == [True, True, is_expected_due]


@pytest.mark.parametrize(("outcome", "expected_count"), [("unknown", 0), ("acknowledged", 1)])
async def test_recorded_copy_may_hold_an_unfenced_write_that_a_read_has_returned(
    tmp_path, monkeypatch, outcome, expected_count
):
    def create_operation(sequence, **fields):
        begin = 10 * sequence
        timing = OperationTiming(
            clock_id="", issued_at=begin, causal_begin=begin, begin_epoch=0, issued_unix_seconds=0.0
        )
        return Operation(
            writer=2, sequence=sequence, begin=begin, end=begin + 1, timing=timing, **fields
        )

    async def get_operations(*_):
        return [
            create_operation(1, type="write", outcome=outcome),
            create_operation(2, type="read", outcome="returned", returned=Stamp(2, 1)),
            create_operation(3, type="write", outcome="acknowledged"),
        ]

    async with start_cluster(tmp_path, **EARLY) as cluster:
        positions = await cluster.history.wait_for_judges()
        monkeypatch.setattr(Judges, "call", get_operations)
        contents = tuple(make_stamp(2, sequence) for sequence in (3, 1, 3))
        record = UnequalCopies(7, (0, 1, 2), contents, (True,) * 3, 100, 0.0, 200)
        await cluster.auditor._recheck.unreported._judge_block(record, list(contents), positions)
    assert cluster.ledger.count == expected_count


async def test_record_from_before_a_late_heal_is_no_recurrence(tmp_path):
    async with start_cluster(tmp_path, **EARLY) as cluster:
        driver = cluster.auditor._recheck
        stamp = await cluster.write(7, servers=[0, 2])
        generation = await driver._environment.take_generation()
        cluster.faults.advance(WINDOW)
        await driver.unreported.read_blocks(np.array([7]), generation)
        (record,) = driver.unreported.list_copies()
        cluster.store.apply_write(7, stamp)
        await cluster.start_rechecks()
        await wait_until(lambda: cluster.list_findings() == [("late_heal", 7, [1])])
        driver.unreported.add_copies([record])
        await driver.unreported.judge_copies()
    assert cluster.list_findings() == [("late_heal", 7, [1])]


async def test_stale_copy_is_reported_without_its_peer_and_without_cached_reads(tmp_path):
    async with start_cluster(tmp_path, **EARLY) as cluster:
        driver = cluster.auditor._recheck
        await cluster.write(7, servers=[0, 2])
        generation = await driver._environment.take_generation()
        cluster.stop_process("scanner-0")
        cluster.faults.advance(WINDOW)
        await driver._overdue._confirm_blocks(np.array([7]), generation)
    assert cluster.ledger.count == 1
