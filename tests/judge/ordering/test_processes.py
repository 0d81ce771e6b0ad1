"""Encoders against real journal and judge processes."""

import asyncio
import contextlib
import re
import signal

import numpy as np
import pytest
from msgspec import json

from stamphunt.archive.saved import check_saved_run, explain_saved_block
from stamphunt.clock.machine import (
    SIMULATION_VARIABLE,
    ClockSimulation,
    read_raw_time,
)
from stamphunt.journal.blobs import BlobStore
from stamphunt.judge import protocol
from stamphunt.judge.checkpoints import CheckpointLostError, CheckpointReplicator
from stamphunt.judge.content_store import ContentStore
from stamphunt.judge.ordering.encoder import BatchEncoder
from stamphunt.judge.snapshots import MIN_SNAPSHOT_RECORDS
from stamphunt.model.content import make_stamp
from stamphunt.model.histogram import get_percentile_ms
from stamphunt.model.records import RecordKind
from tests.support.archives import save_history
from tests.support.history_cluster import WINDOW_WRITES, HistoryCluster, generate_load
from tests.support.nodes import create_context, wait_until
from tests.support.ordering_logs import RecordBuffer


class Host:
    def __init__(self, cluster, index):
        self._context = create_context(cluster.spec, f"relay-{index}", cluster.directory)
        self._journal = cluster.journal
        self._buffer = RecordBuffer()
        self._operation = make_stamp(2 + index, 0)
        self.restart_encoder()

    def restart_encoder(self):
        self.encoder = BatchEncoder(self._context, self._context.disk.directory)

    async def write_block(self, address):
        self._operation += 1
        self._buffer.add_record(RecordKind.WRITE_INTENT, address, self._operation)
        await self.ship_records()
        times = read_raw_time(), read_raw_time()
        self._buffer.add_record(RecordKind.WRITE_ACKNOWLEDGED, address, self._operation, times)

    def read_zeros(self, address):
        self._operation += 1
        times = read_raw_time(), read_raw_time()
        self._buffer.add_record(RecordKind.READ_RESULT, address, self._operation, times)

    async def ship_records(self, is_last=False):
        records = self._buffer.take_records()
        appends = await self.encoder.encode_records(records, read_raw_time(), is_last)
        await asyncio.gather(*(self._journal.append(*item) for item in appends.items()))


async def list_violating_addresses(history):
    request = protocol.EventRequest(0, 0, (await history.wait_for_judges())[0], False, 0.0)
    return [item.address for item in (await history.call(0, protocol.GET_EVENTS, request)).events]


@pytest.fixture
def separate_clocks(tmp_path, monkeypatch):
    names = "judge-0", "judge-1", "judge-2", "relay-0", "relay-1"
    clocks = {name: ClockSimulation(offset=10**14 // (1 + i)) for i, name in enumerate(names)}
    (tmp_path / "clocks.json").write_bytes(json.encode(clocks))
    monkeypatch.setenv(SIMULATION_VARIABLE, str(tmp_path / "clocks.json"))


async def test_a_silent_host_is_dropped_and_its_late_outcomes_are_judged(tmp_path):
    async with HistoryCluster(tmp_path) as cluster:
        history, silent, other = cluster.history, Host(cluster, 0), Host(cluster, 1)
        assert silent.encoder.is_new_spool
        await other.ship_records()
        await silent.write_block(1)
        other.read_zeros(1)
        await other.ship_records(is_last=True)
        assert await list_violating_addresses(history) == []
        status = await history.get_status(0)
        assert (status.ordering.without_outcome_by_host, status.lag_seconds) == ({0: 1}, 0)

        cluster.kill_judges(0)
        silent.restart_encoder()
        assert not silent.encoder.is_new_spool
        await silent.ship_records(is_last=True)
        assert await list_violating_addresses(history) == [1]
        ordering = (await history.get_status(0)).ordering
        assert (ordering.operations_without_outcome, ordering.operations_with_wide_bounds) == (0, 0)
        assert get_percentile_ms(ordering.blind_interval_histogram, 100) == 0.001

        explanation, directory = await history.explain_block(1), cluster.create_run_directory()
        assert await save_history(cluster.context, history, cluster.journal, directory)
    assert [item.outcome for item in explanation.operations] == ["acknowledged", "returned"]
    saved = await asyncio.to_thread(explain_saved_block, directory, 1)
    assert saved.operations == explanation.operations
    assert [finding.block for finding in check_saved_run(directory).findings] == [1]


@pytest.mark.usefixtures("separate_clocks")
async def test_the_order_holds_through_failovers_of_the_reference_clock(tmp_path):
    async with HistoryCluster(tmp_path) as cluster:
        writer, reader = Host(cluster, 0), Host(cluster, 1)
        generations = []
        for node in cluster.indexes:
            await reader.ship_records()
            reader.read_zeros(10 + node)  # legal, and journaled after the write
            await writer.write_block(10 + node)
            await writer.write_block(node)
            cluster.judges[node].send_signal(signal.SIGSTOP)
            await writer.ship_records()
            generations.append(await cluster.history.take_generation())
            cluster.judges[node].send_signal(signal.SIGCONT)
            await reader.ship_records()  # it asks the deposed node first
            reader.read_zeros(node)
            generations.append(await cluster.history.take_generation())
        for host in (writer, reader):
            await host.ship_records(is_last=True)
        assert await list_violating_addresses(cluster.history) == [0, 1, 2]
        assert generations == sorted(generations)
        await wait_until(
            lambda: any("in epoch 4" in cluster.read_judge_log(node) for node in cluster.indexes)
        )


@pytest.mark.slow
async def test_successor_replays_from_a_snapshot_that_another_judge_published(tmp_path):
    async with HistoryCluster(tmp_path) as cluster:
        cluster.kill_judges(1, 2)  # so that they have no state of their own
        history, late, other = cluster.history, Host(cluster, 0), Host(cluster, 1)
        addresses = np.tile(np.arange(2, 2 + WINDOW_WRITES), MIN_SNAPSHOT_RECORDS // 1000 + 1)
        for records in np.array_split(generate_load(addresses, 0), 32):
            await cluster.journal.append(0, records)
        (directory := tmp_path / "manifests").mkdir()
        replicator = CheckpointReplicator(
            cluster.context, BlobStore(cluster.context), 0, ContentStore(directory)
        )

        async def has_published_snapshot():
            await history.wait_for_judges()  # only a longer log gets a new checkpoint
            publication = await replicator.get_publication()
            with contextlib.suppress(CheckpointLostError, protocol.JudgeUnavailableError):
                await replicator.fetch_manifest(publication)
            return bool(publication.checkpoint and publication.checkpoint.earlier_snapshots)

        await wait_until(has_published_snapshot)
        await late.write_block(1)
        await late.ship_records(is_last=True)
        late.read_zeros(1)
        await other.ship_records(is_last=True)
        assert await list_violating_addresses(history) == []
        cluster.kill_judges(0)
        cluster.start_judges(1)
        await wait_until(cluster.are_judges_listening)
        await late.ship_records(is_last=True)
        assert await list_violating_addresses(history) == [1]
    positions = re.findall(r"replaying from log_position=(\d+)", cluster.read_judge_log(1))
    assert min(map(int, positions)) >= MIN_SNAPSHOT_RECORDS
