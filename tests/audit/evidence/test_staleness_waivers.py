"""What a waiver of stale reads covers, with the stored defect that resembles each case."""

from functools import partial

import pytest

from stamphunt.findings.ledger import FindingLedger
from stamphunt.model.content import ZEROS
from stamphunt.model.findings import FindingKind
from stamphunt.model.records import RecordKind
from stamphunt.model.scenario import Waiver
from stamphunt.stamp.blocks import generate_block
from tests.support import audit

ADDRESS = 300  # outside the prefilled half of a file
LONG_SECONDS, SHORT_SECONDS = 86_400.0, 1e-9

start_cluster = partial(audit.start_cluster, consistency="linearizable")


def get_outcome(cluster, max_staleness, kinds=(FindingKind.STALE_READ, FindingKind.LOST_WRITE)):
    waivers = [Waiver(kind=kind, reason="known", max_staleness=max_staleness) for kind in kinds]
    ledger = FindingLedger(cluster.layout, waivers)
    for finding in cluster.ledger.findings:
        ledger.add_finding(finding)
    groups = ledger.get_groups()
    assert groups
    if any(group.waiver is None for group in groups):
        return "fail"
    is_proven = not any(group.unclassified_count or group.unattributed_count for group in groups)
    return "pass" if is_proven else "inconclusive"


def list_kinds(cluster):
    return [(item.kind, item.source) for item in cluster.ledger.findings]


def serve_once(cluster, stamp):
    served = {ADDRESS: generate_block(cluster.layout, ADDRESS, stamp)}
    serve_read = cluster.store.serve_read
    cluster.store.serve_read = lambda address, count: (
        served.pop(address, 0) or serve_read(address, count)
    )


async def write_concurrently(cluster):
    """Return the stamps of two overlapping writes. The replicas hold the second one."""
    first = await cluster.write(ADDRESS, outcome=None)
    second = await cluster.write(ADDRESS)
    await cluster.append_record(RecordKind.WRITE_ACKNOWLEDGED, ADDRESS, first)
    await cluster.history.wait_for_judges()
    return first, second


async def test_stale_read_without_measured_times_is_covered(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        old = await cluster.write(ADDRESS)
        await cluster.write(ADDRESS)
        await cluster.history.wait_for_judges()
        await cluster.record_read(ADDRESS, old)
    assert list_kinds(cluster) == [("stale_read", "read")]
    assert get_outcome(cluster, LONG_SECONDS) == "pass"
    assert get_outcome(cluster, SHORT_SECONDS) == "fail"


@pytest.mark.parametrize(
    ("old_servers", "kind", "outcome"),
    [([], "stale_read", "pass"), ([0, 1, 2], "lost_write", "fail")],
)
async def test_read_back_is_covered_only_if_the_write_is_stored(
    tmp_path, old_servers, kind, outcome
):
    async with start_cluster(tmp_path) as cluster:
        old = await cluster.write(ADDRESS)
        await cluster.write(ADDRESS)
        roll_back_at_the_read(cluster, old, old_servers)
        await cluster.run_final()
    assert list_kinds(cluster) == [(kind, "read_back")]
    assert get_outcome(cluster, LONG_SECONDS) == outcome
    assert get_outcome(cluster, SHORT_SECONDS) == "fail"


def roll_back_at_the_read(cluster, stamp, servers):
    """The comparison of the replicas precedes the damage, so only the read-back sees it."""
    serve_once(cluster, stamp)
    serve_read = cluster.store.serve_read

    def roll_back_and_read(address, count):
        if address == ADDRESS:
            cluster.store.apply_write(ADDRESS, stamp, servers=servers)
        return serve_read(address, count)

    cluster.store.serve_read = roll_back_and_read


@pytest.mark.parametrize("source", ["audit", "read_back"])
async def test_rollback_between_overlapping_writes_is_not_covered(tmp_path, source):
    async with start_cluster(tmp_path) as cluster:
        first, second = await write_concurrently(cluster)
        await cluster.record_read(ADDRESS, second)
        if source == "audit":
            cluster.store.apply_write(ADDRESS, first)
        else:
            roll_back_at_the_read(cluster, first, None)
        await cluster.run_final()
    assert list_kinds(cluster) == [("stale_read", source)]
    assert get_outcome(cluster, LONG_SECONDS) == "inconclusive"


async def test_stale_read_that_orders_overlapping_writes_is_no_failure(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        first, _ = await write_concurrently(cluster)
        await cluster.record_read(ADDRESS, first)
        await cluster.run_final()
    assert list_kinds(cluster) == [("stale_read", "audit")]
    assert get_outcome(cluster, LONG_SECONDS) == "inconclusive"
    assert get_outcome(cluster, SHORT_SECONDS) == "fail"


@pytest.mark.parametrize(
    ("is_replaced", "late_servers", "outcome"),
    [(False, None, "inconclusive"), (True, None, "fail"), (False, [0], "fail")],
)
async def test_late_write_fails_unless_a_stale_read_explains_it(
    tmp_path, is_replaced, late_servers, outcome
):
    async with start_cluster(tmp_path) as cluster:
        late = await cluster.write(ADDRESS, servers=[], outcome=RecordKind.WRITE_UNKNOWN)
        await cluster.append_record(RecordKind.WRITE_FENCED, ADDRESS, late)
        await cluster.history.wait_for_judges()
        await cluster.record_read(ADDRESS, await cluster.write(ADDRESS) if is_replaced else ZEROS)
        cluster.store.apply_write(ADDRESS, late, servers=late_servers)
        await cluster.run_final()
    assert list_kinds(cluster) == [("late_write", "audit")]
    assert get_outcome(cluster, LONG_SECONDS) == outcome
    assert get_outcome(cluster, SHORT_SECONDS) == "fail"


@pytest.mark.parametrize(("is_rolled_back", "outcome"), [(False, "inconclusive"), (True, "fail")])
async def test_reverted_write_fails_unless_a_stale_read_explains_it(
    tmp_path, is_rolled_back, outcome
):
    async with start_cluster(tmp_path) as cluster:
        old = await cluster.write(ADDRESS)
        await cluster.record_read(ADDRESS, await cluster.write(ADDRESS, outcome=None))
        if is_rolled_back:
            cluster.store.apply_write(ADDRESS, old)
        await cluster.record_read(ADDRESS, old)
    assert list_kinds(cluster) == [("reverted_write", "read")]
    assert get_outcome(cluster, LONG_SECONDS) == outcome
