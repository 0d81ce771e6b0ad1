"""The evidence that is added to a wrong read."""

import asyncio

import numpy as np
import pytest
from msgspec import structs

from stamphunt.model.content import Defect
from stamphunt.model.records import RecordKind
from stamphunt.targets.placement_client import PlacementUnavailableError
from tests.support.audit import start_cluster
from tests.support.nodes import wait_until
from tests.support.observers import start_observers


@pytest.mark.parametrize(
    ("servers", "kind", "location", "states"),
    [
        ([0, 1, 2], "stale_read", "read_path", ["correct", "correct", "correct"]),
        ([0, 2], "stale_read", "unknown", ["correct", "wrong", "correct"]),
        ([], "lost_write", "stored_bytes", ["wrong", "wrong", "wrong"]),
    ],
)
async def test_replicas_separate_stale_read_from_lost_write(
    tmp_path, servers, kind, location, states
):
    async with start_cluster(tmp_path) as cluster:
        old = await cluster.write(7)
        await cluster.write(7, servers=servers)
        await cluster.record_read(7, old)
    (finding,) = cluster.ledger.findings
    assert (finding.kind, finding.fault_location, finding.source) == (kind, location, "read")
    assert [replica.state for replica in finding.replicas] == states
    assert [operation.type for operation in finding.operations] == ["write", "write", "read"]


async def test_refusal_names_the_request_of_the_earlier_read(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        refused = await cluster.write(7, servers=[], outcome=None)
        await cluster.record_read(7, refused)
        await cluster.append_record(RecordKind.WRITE_REFUSED, 7, refused)
        await cluster.collector.wait_until_caught_up(await cluster.history.wait_for_judges())
    (finding,) = cluster.ledger.findings
    assert (finding.kind, finding.source) == ("refused_write_applied", "read")
    request = finding.request
    assert (request.host, request.offset, request.length) == ("client host 0", 7 * 4096, 4096)


async def test_finding_stands_without_replicas(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        old = await cluster.write(7)
        await cluster.write(7)
        for server in range(3):
            cluster.stop_process(f"scanner-{server}")
        await cluster.record_read(7, old)
    (finding,) = cluster.ledger.findings
    assert (finding.kind, finding.fault_location) == ("stale_read", "unknown")
    assert [replica.state for replica in finding.replicas] == ["unreachable"] * 3


async def test_content_of_a_later_write_is_not_called_wrong(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        old = await cluster.write(7)
        await cluster.write(7)
        later, get_placement = [], cluster.store.get_placement

        async def overwrite_block():
            if not later:
                later.append(await cluster.write(7))
            return await get_placement()

        cluster.store.get_placement = overwrite_block
        await cluster.record_read(7, old)
    (finding,) = cluster.ledger.findings
    assert (len(later), finding.kind, finding.fault_location) == (1, "stale_read", "unknown")
    assert [replica.state for replica in finding.replicas] == ["overwritten"] * 3


async def test_read_of_a_write_that_landed_after_its_fence(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        hung = await cluster.write(7, servers=[], outcome=RecordKind.WRITE_UNKNOWN)
        await cluster.append_record(RecordKind.WRITE_FENCED, 7, hung)
        await cluster.write(7)
        cluster.store.apply_write(7, hung)
        await cluster.record_read(7, hung)
        await cluster.run_final()
    assert cluster.list_findings() == [("late_write", 7, [0, 1, 2])]


async def test_one_stale_replica_is_blamed_once_it_may_no_longer_lag(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        await start_observers(cluster)
        old = await cluster.write(7)
        await cluster.write(7, servers=[0, 2])
        position = max(await cluster.history.wait_for_judges())
        await wait_until(lambda: min(cluster.investigator._settled_positions) >= position)
        await cluster.record_read(7, old)
    (finding,) = (item for item in cluster.ledger.findings if item.source == "read")
    assert (finding.kind, finding.fault_location) == ("stale_read", "stored_bytes")


@pytest.mark.parametrize("answers_placement", [True, False])
async def test_copies_that_an_extent_has_left_are_no_evidence(tmp_path, answers_placement):
    async with start_cluster(tmp_path, replica_sets=((0, 1, 2), (3, 4, 5))) as cluster:
        store, old = cluster.store, await cluster.write(7)
        assert await cluster.investigator.get_servers(7) == [0, 1, 2]
        moved = structs.replace(store.placement, table=store.placement.table[::-1])
        store.placement = store.visible_placement = moved
        store.answers_placement = answers_placement
        await cluster.write(7)
        await cluster.record_read(7, old)
    (finding,) = cluster.ledger.findings
    location, state = ("read_path", "correct") if answers_placement else ("unknown", "unreachable")
    assert (finding.kind, finding.fault_location) == ("stale_read", location)
    assert [replica.state for replica in finding.replicas] == [state] * 3


@pytest.mark.parametrize(("is_in_fault", "location"), [(True, "unknown"), (False, "read_path")])
async def test_heal_since_a_delayed_read_may_have_repaired_its_bytes(
    tmp_path, is_in_fault, location
):
    async with start_cluster(tmp_path) as cluster:
        faults, operation = cluster.faults, cluster.create_stamp()
        faults.begin_fault(1)
        if not is_in_fault:
            faults.end_faults()
            faults.advance(1000)
        await cluster.append_record(RecordKind.READ_BEGIN, 7, operation)
        await asyncio.sleep(0.5)
        faults.end_faults()
        await wait_until(lambda: faults.get_time() > faults.health.get_heal_deadline(None))
        await cluster.append_record(RecordKind.READ_RESULT, 7, operation, 1, -Defect.CORRUPT)
        await cluster.collector.wait_until_caught_up(await cluster.history.wait_for_judges())
    (finding,) = cluster.ledger.findings
    assert (finding.kind, finding.fault_location) == ("corrupt_block", location)


async def test_finding_has_its_replicas_after_a_brief_placement_outage(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        old = await cluster.write(7)
        await cluster.write(7)
        locator = cluster.investigator.locator
        query_locations = locator.query_locations

        async def fail_once(_):
            locator.query_locations = query_locations
            raise PlacementUnavailableError("the metadata server does not answer")

        locator.query_locations = fail_once
        await cluster.record_read(7, old)
    (finding,) = cluster.ledger.findings
    assert [replica.state for replica in finding.replicas] == ["correct"] * 3


async def test_lasting_placement_outage_delays_only_the_first_evidence(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        investigator, queries = cluster.investigator, []

        async def fail_query(addresses):
            queries.append(int(addresses[0]))
            raise PlacementUnavailableError("the metadata server does not answer")

        investigator.locator.locate_blocks = fail_query
        for address in 7, 8:
            await investigator.reader.read_replicas(np.array([address]), 1.0)
    assert queries.count(8) == 1


async def test_only_copy_with_an_unknown_write_is_not_the_only_wrong_one(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        await cluster.write(7, servers=[0], outcome=RecordKind.WRITE_UNKNOWN)
        await cluster.run_final()
    assert [servers for _, _, servers in cluster.list_findings()] not in ([], [[0]])
    (finding,) = cluster.ledger.findings
    assert [replica.state for replica in finding.replicas] == ["minority", "majority", "majority"]
