"""What a finding says depends neither on the number of findings, nor on when it is looked up."""

import asyncio

import numpy as np
import pytest
from msgspec import structs

from stamphunt.audit.scanner import scan
from stamphunt.audit.worker.observation import Observation
from stamphunt.findings import sample
from stamphunt.findings.ledger import FindingLedger
from stamphunt.findings.table import AuditStage
from stamphunt.judge.protocol import OperationQuery
from stamphunt.metadata import chunked_value
from stamphunt.model.content import make_stamp
from stamphunt.model.findings import FindingKind
from stamphunt.model.records import RecordKind
from stamphunt.model.scenario import Waiver
from stamphunt.transport.network import Network
from tests.findings.test_ledger import make_finding
from tests.independent.waivers.test_waivers_with_partial_evidence import KILL, create_collector
from tests.support.audit import start_cluster
from tests.support.finding_notes import read_journaled_table


@pytest.fixture
def small_sample(monkeypatch):
    monkeypatch.setattr(sample, "MAX_DETAILED_FINDINGS", 10)


async def apply_waiver(cluster, **limits):
    """Return the groups that a waiver gives if it is applied to the journaled table afterwards."""
    ledger = FindingLedger(cluster.layout, [Waiver(reason="known", **limits)])
    ledger.add_table(await read_journaled_table(cluster.history), {})
    return [
        (item.kind, item.count, item.waiver, item.unclassified_count + item.unattributed_count)
        for item in ledger.get_groups()
    ]


async def record_reads(cluster, address, content, count):
    operation = cluster.create_stamp()
    await cluster.append_record(RecordKind.READ_BEGIN, address, operation, count)
    await cluster.append_record(RecordKind.READ_RESULT, address, operation, count, content)
    await cluster.collector.wait_until_caught_up(await cluster.history.wait_for_judges())


async def write_overlapping(cluster, address):
    """The replicas hold the second write. Return the stamps of both."""
    stamps = [await cluster.write(address, outcome=None) for _ in range(2)]
    for stamp in stamps:
        await cluster.append_record(RecordKind.WRITE_ACKNOWLEDGED, address, stamp)
    return stamps


async def observe_block(cluster, content):
    """All three replicas hold `content` in block 7."""
    judges, generation = (
        cluster.auditor._environment.judges,
        await cluster.history.wait_for_judges(),
    )
    history = await judges.get_history(np.array([7]), generation, generation)
    return Observation([np.array([content])] * 3, [{}, {}, {}], history, generation)


async def report_stored(cluster, observation):
    reporter, is_wrong = cluster.auditor._environment.reporter, np.ones((3, 1), np.bool_)
    await reporter.report_replicas((0, 1, 2), observation, is_wrong)


async def test_audit_classifies_and_attributes_each_block_beyond_the_sample(tmp_path, small_sample):
    async with start_cluster(tmp_path) as cluster:
        cluster.faults.begin_fault(1, action="fill_disk")
        for address in range(0, 200, 4):
            await cluster.write(address, 4, servers=[1], outcome=RecordKind.WRITE_REFUSED)
        await cluster.write(300, servers=[0, 2])
        cluster.faults.end_faults()
        await cluster.run_final()
        assert len(cluster.ledger.findings) <= 11
        refused = FindingKind.REFUSED_WRITE_APPLIED
        assert await apply_waiver(
            cluster, kind=refused, action="fill_disk", pattern="server-1"
        ) == [
            (refused, 200, "known", 0),
            ("replica_mismatch", 1, None, 0),
        ]
        assert (refused, 200, None, 0) in await apply_waiver(cluster, kind=refused, action="kill")


async def test_later_faults_do_not_displace_the_cause(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        cluster.faults.begin_fault(1)
        await cluster.write(7, servers=[0, 2])
        for _ in range(20):
            cluster.faults.end_faults()
            cluster.faults.begin_fault(1, action="pause")
        cluster.faults.end_faults()
        await cluster.run_final()
        groups = await apply_waiver(cluster, kind="replica_mismatch", action="kill")
    assert groups == [("replica_mismatch", 1, "known", 0)]


async def test_each_stale_read_beyond_the_sample_has_its_replicas_judged(tmp_path, small_sample):
    async with start_cluster(tmp_path) as cluster:
        old = await cluster.write(0, 60)
        await cluster.write(0, 59)
        await cluster.write(59, servers=[])
        await record_reads(cluster, 0, old, 60)
        groups = await apply_waiver(cluster, kind="stale_read", fault_location="read_path")
    assert groups == [("stale_read", 59, "known", 0), ("lost_write", 1, None, 0)]


async def test_waiver_afterwards_sees_each_observation_of_an_unwaived_finding(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        old = await cluster.write(7)
        await cluster.write(7, servers=[])
        await cluster.record_read(7, old)
        await cluster.run_final()
        assert cluster.ledger.count == 1
        assert await apply_waiver(cluster, kind="lost_write", source="read") == [
            ("lost_write", 1, None, 0)
        ]


@pytest.mark.parametrize(
    ("is_replaced", "expected"),
    [(False, ("stale_read", "unknown")), (True, ("lost_write", "stored_bytes"))],
)
async def test_write_after_the_observation_does_not_prove_a_loss(tmp_path, is_replaced, expected):
    """Only a stale read says that the stored write is the older one, unless a third followed it."""
    async with start_cluster(tmp_path) as cluster:
        first, stored = await write_overlapping(cluster, 7)
        await cluster.record_read(7, first)
        if is_replaced:
            await cluster.write(7, servers=[])
        observation = await observe_block(cluster, stored)
        await cluster.write(7)
        await cluster.history.wait_for_judges()
        await report_stored(cluster, observation)
    (finding,) = cluster.ledger.findings
    assert (finding.kind, finding.fault_location) == expected


async def test_staleness_counts_from_the_first_write_that_replaced_the_content(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        old, first = await cluster.write(7), await cluster.write(7)
        stamps = [await cluster.write(7) for _ in range(40)]
        (position, *_) = await cluster.history.wait_for_judges()
        await cluster.write(7)
        await cluster.history.wait_for_judges()
        query = OperationQuery(7, old, stamps[-1:], position)
        (operations,) = (await cluster.history.get_decisive_operations([query])).operation_lists
    found = [make_stamp(item.writer, item.sequence) for item in operations]
    assert found == [old, first, stamps[-1]]


@pytest.mark.parametrize("is_concurrent", [False, True])
async def test_write_during_the_stale_read_does_not_displace_the_ordering_read(
    tmp_path, is_concurrent
):
    """Only a third write that ended before the stale read began proves the order by itself."""
    async with start_cluster(tmp_path) as cluster:
        first, second = await write_overlapping(cluster, 7)
        await record_reads(cluster, 7, second, 1)
        if not is_concurrent:
            await cluster.write(7)
        reader = cluster.create_stamp()
        await cluster.append_record(RecordKind.READ_BEGIN, 7, reader)
        if is_concurrent:
            await cluster.write(7)
        await cluster.append_record(RecordKind.READ_RESULT, 7, reader, 1, first)
        (position, *_) = await cluster.history.wait_for_judges()
        query = OperationQuery(7, first, [second], position, reader)
        (operations,) = (await cluster.history.get_decisive_operations([query])).operation_lists
    returned = [item.returned for item in operations if item.type == "read"]
    expected = [second, first] if is_concurrent else [first]
    assert [make_stamp(item.writer, item.sequence) for item in returned] == expected


@pytest.mark.parametrize("is_repaired", [False, True])
async def test_repair_ends_the_waiver_of_a_block_beyond_the_sample(
    tmp_path, small_sample, monkeypatch, is_repaired
):
    monkeypatch.setattr(chunked_value, "_CHUNK_BYTES", 16)
    async with start_cluster(tmp_path) as cluster:
        run = create_collector(cluster, 0)
        findings = [
            structs.replace(make_finding(n, server=KILL.node), faults=[KILL]) for n in range(40)
        ]
        run.audit_stage = AuditStage.FINAL_AUDIT
        await run.report(findings)
        await run.record_complete_audit(5.0, {})
        run.audit_stage = AuditStage.LAST_COMPARISON
        await run.report([] if is_repaired else findings)
        await run.record_complete_audit(5.0, {})
        continuation = create_collector(cluster, 1)
        await continuation.report([make_finding(39, server=KILL.node)])
    assert 39 not in [item.address for item in run.ledger.findings]
    assert continuation.ledger.has_final_failure() == is_repaired


async def test_sample_gets_the_bytes_that_a_large_scan_has_dropped(tmp_path, monkeypatch):
    monkeypatch.setattr(scan, "_MAX_KEPT_BYTES", 4 * 4096)
    async with start_cluster(tmp_path) as cluster:
        for address in range(20):
            cluster.store.invert_byte(1, address)
        misdirected = cluster.store.read_bytes(1, 40)
        cluster.store.write_bytes(1, 30, misdirected)
        await cluster.run_final()
    (finding,) = (item for item in cluster.ledger.findings if item.kind == "misdirected_block")
    assert (cluster.ledger.count, finding.found_bytes) == (21, misdirected)


async def test_silent_scanner_is_waited_for_once_and_costs_no_other_evidence(tmp_path, monkeypatch):
    call, is_resumed, silent_calls = Network.call, asyncio.Event(), []

    async def call_paused_scanner(network, process, method, *arguments, **options):
        if process == "scanner-0":
            silent_calls.append(method.name)
            await is_resumed.wait()
        return await call(network, process, method, *arguments, **options)

    # More replica sets with the silent server than there were slots for concurrent reads.
    replica_sets = [(0, first, second) for first in range(1, 10) for second in range(1, first)]
    async with start_cluster(tmp_path, replica_sets=replica_sets, unit_blocks=1) as cluster:

        async def list_states(addresses):
            for address in addresses:
                await cluster.write(address)
            await record_reads(cluster, addresses[0], 0, len(addresses))
            findings = (item for item in cluster.ledger.findings if item.address in addresses)
            return [sorted(replica.state for replica in item.replicas) for item in findings]

        monkeypatch.setattr(Network, "call", call_paused_scanner)
        assert await list_states(range(320, 356)) == [["correct", "correct", "unreachable"]] * 36
        assert await list_states(range(356, 358)) == [["correct", "correct", "unreachable"]] * 2
        assert sum("start" in name for name in silent_calls) == 1
        is_resumed.set()
        await asyncio.gather(*cluster.investigator.reader._pings.values())
        assert await list_states(range(358, 359)) == [["correct"] * 3]
