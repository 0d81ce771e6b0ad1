"""A replay gives all its violations one position, however many bytes they have."""

import asyncio

import numpy as np

from stamphunt.clock.machine import read_raw_time
from stamphunt.findings.batch import FindingBatch
from stamphunt.findings.collector import FindingCollector
from stamphunt.findings.violations import build_finding
from stamphunt.model.content import make_stamp
from stamphunt.model.records import FLAG_HAS_PAYLOAD, TIMED_RECORD_DTYPE, RecordKind, encode_payload
from stamphunt.model.scenario import MIB, CheckerSettings, Scenario
from stamphunt.stamp.blocks import identify_bytes
from stamphunt.transport import connection
from tests.judge.ordering.test_processes import Host
from tests.support.history_cluster import HistoryCluster

READ_COUNT = 24


def create_corrupt_read(layout, address, issued_at):
    data = b"x" * layout.block_size
    payload = encode_payload(data)
    records = np.zeros(1 + len(payload), TIMED_RECORD_DTYPE)
    records[list(payload.dtype.names)][1:] = payload
    row = address, identify_bytes(layout, address, data), make_stamp(2, 1 + address), 1 + address, 1
    records[0] = *row, RecordKind.READ_RESULT, FLAG_HAS_PAYLOAD, issued_at, issued_at + 1
    return records


async def test_late_violations_may_exceed_one_frame(tmp_path, monkeypatch):
    monkeypatch.setattr(connection, "MAX_FRAME_BYTES", (READ_COUNT - 2) * MIB)
    scenario = Scenario(block_size=MIB, checker=CheckerSettings(shard_count=1))
    async with HistoryCluster(tmp_path, scenario) as cluster:
        layout, late, other = cluster.spec.layout, Host(cluster, 0), Host(cluster, 1)
        await late.ship_records(is_last=True)
        issued_at = read_raw_time()
        await other.ship_records(is_last=True)
        await cluster.history.wait_for_judges()
        for address in range(READ_COUNT):
            records = create_corrupt_read(layout, address, issued_at)
            await cluster.journal.append(0, (await late.encoder.encode_records(records, None))[0])
        await late.ship_records(is_last=True)

        async def investigate(violations):
            assert {item.found_bytes for item in violations} == {b"x" * MIB}
            positions.extend(item.position for item in violations)
            return FindingBatch.from_findings([build_finding(layout, item) for item in violations])

        positions = []
        collector = FindingCollector(cluster.context, cluster.history, cluster.journal, investigate)
        generation = await cluster.history.wait_for_judges()
        async with asyncio.timeout(60), asyncio.TaskGroup() as group:
            task = group.create_task(collector.run())
            await collector.wait_until_caught_up([generation[0] + 1])
            task.cancel()
    assert collector.ledger.count == READ_COUNT
    assert len(set(positions)) == 1
