"""Real processes, sockets and files. A kill is a power loss: unsynced writes stay in memory."""

import asyncio
import os
import shutil
import signal
from contextlib import asynccontextmanager

import numpy as np
import pytest
from xxhash import xxh3_128_hexdigest

from stamphunt.journal.archive import Archive, write_archive
from stamphunt.journal.blobs import Blob, BlobMismatchError, BlobStore, BlobUnavailableError
from stamphunt.journal.client import HistoryLostError, JournalClient
from stamphunt.model.records import RECORD_DTYPE
from stamphunt.runtime.disk import QUOTA_FILE
from tests.support.journal import LogChecker
from tests.support.journal_cluster import JournalCluster
from tests.support.nodes import wait_until


class Load:
    def __init__(self, cluster):
        self.cluster = cluster
        self.client = JournalClient(cluster.context)
        self.checker = LogChecker(3)
        self.is_running = True
        self.writers = asyncio.gather(*map(self._write_records, range(3)))

    async def wait_for_progress(self, record_count=3000):
        targets = [len(log) + record_count for log in self.checker.logs]
        logs = list(zip(self.checker.logs, targets, strict=True))
        await wait_until(lambda: all(len(log) >= target for log, target in logs))

    async def verify_logs(self, allow_gaps=False):
        self.is_running = False
        await self.writers
        return await self.checker.verify_logs(self.client, allow_gaps)

    async def _write_records(self, shard):
        while self.is_running:
            appends = [self.checker.append(self.client, 1, shard, count) for count in (1, 90, 9)]
            await asyncio.gather(*appends, asyncio.sleep(0.01))


@asynccontextmanager
async def run_load(directory):
    async with JournalCluster(directory) as cluster:
        await cluster.wait_until_balanced()
        load = Load(cluster)
        await load.wait_for_progress(9000)
        yield cluster, load
        load.client.close()


def list_chunk_files(cluster, index):
    return sorted(cluster.get_directory(index).glob("journal/segments/*/*[0-9]"))


def flip_bit(path, offset):
    with path.open("r+b") as stream:
        byte = os.pread(stream.fileno(), 1, offset)[0]
        os.pwrite(stream.fileno(), bytes([byte ^ 4]), offset)


@pytest.mark.parametrize("disk", ["same", "empty", "old", "flipped", "torn"])
async def test_a_killed_node_returns_during_a_second_failure(tmp_path, disk):
    async with run_load(tmp_path) as (cluster, load):
        directory = cluster.get_directory(0)
        cluster.processes[0].send_signal(signal.SIGSTOP)
        os.waitpid(cluster.processes[0].pid, os.WUNTRACED)
        shutil.copytree(directory, tmp_path / "old")
        cluster.processes[0].send_signal(signal.SIGCONT)
        await load.wait_for_progress()
        cluster.kill_nodes(0, 1)
        if disk in ("empty", "old"):
            shutil.rmtree(directory)
        if disk == "old":
            shutil.copytree(tmp_path / "old", directory)
        for path in [directory / "journal/wal", *list_chunk_files(cluster, 0)]:
            if disk == "flipped":
                flip_bit(path, path.stat().st_size // 5)
            elif disk == "torn":
                os.truncate(path, path.stat().st_size // 2)
        cluster.start_nodes(0)
        await load.wait_for_progress()
        assert await load.verify_logs() == 0


async def test_a_paused_leader_is_replaced_and_leads_again(tmp_path):
    async with run_load(tmp_path) as (cluster, load):
        cluster.processes[0].send_signal(signal.SIGSTOP)
        await load.wait_for_progress()
        cluster.processes[0].send_signal(signal.SIGCONT)
        await cluster.wait_until_balanced()
        await load.wait_for_progress()
        assert await load.verify_logs() == 0


async def test_all_nodes_lose_power(tmp_path):
    async with run_load(tmp_path) as (cluster, load):
        for _ in range(2):
            cluster.kill_nodes(0, 1, 2)
            cluster.start_nodes(0, 1, 2)
            await load.wait_for_progress()
        assert await load.verify_logs() == 0


async def test_a_full_node_is_left_out_until_it_has_space(tmp_path):
    async with run_load(tmp_path) as (cluster, load):
        (cluster.get_directory(0) / QUOTA_FILE).touch()
        await load.wait_for_progress(15000)  # more than the write-ahead log holds
        for head, _, _ in await cluster.load_states():
            assert sorted(member.node for member in head.open.members) == [1, 2]
        (cluster.get_directory(0) / QUOTA_FILE).unlink()
        await cluster.wait_until_balanced()
        assert await load.verify_logs() == 0


async def test_damaged_and_missing_chunks_are_copied_again(tmp_path):
    async with run_load(tmp_path) as (cluster, load):
        assert await load.verify_logs() == 0
        cluster.kill_nodes(0)
        shutil.rmtree(cluster.get_directory(0))
        cluster.start_nodes(0)

        def is_copied():
            names = [[path.parts[-2:] for path in list_chunk_files(cluster, i)] for i in (0, 1)]
            return len(names[0]) >= 6 and names[0] == names[1]

        await wait_until(is_copied)
        path = list_chunk_files(cluster, 0)[0]
        offset = path.stat().st_size - 1
        last_byte = path.read_bytes()[offset]
        flip_bit(path, offset)
        await wait_until(lambda: path.read_bytes()[offset] == last_byte)


async def test_destroyed_history_is_a_gap_also_in_the_archive(tmp_path):
    async with run_load(tmp_path) as (cluster, load):
        cluster.kill_nodes(0, 1, 2)
        for index in cluster.indexes:
            shutil.rmtree(cluster.get_directory(index))
        cluster.start_nodes(0, 1, 2)
        await load.wait_for_progress()
        assert await load.verify_logs(allow_gaps=True) >= 3
        log = load.checker.logs[0]
        await write_archive(load.client, 0, max(log) + 1, tmp_path / "archive")
        archive = Archive(tmp_path / "archive")
        with pytest.raises(HistoryLostError) as error:
            archive.read(0, 1)
        position = error.value.resume_position
        assert archive.read(position, 1).tolist() == [log[position]]


async def test_an_append_larger_than_the_write_ahead_log_is_archived_whole(tmp_path):
    records = np.frombuffer(np.random.default_rng(1).bytes(32 * 300_000), RECORD_DTYPE)
    async with JournalCluster(tmp_path) as cluster:
        client = JournalClient(cluster.context)
        position = await client.append(1, records)
        end = position + len(records)
        chunk = await client.read(1, end - 5)
        assert (chunk.records.tobytes(), chunk.committed_position) == (records[-5:].tobytes(), end)
        assert len((await client.read(1, end, wait_seconds=0.05)).records) == 0
        await write_archive(client, 1, end, tmp_path / "archive")
        client.close()
    archive, parts = Archive(tmp_path / "archive"), []
    while len(part := archive.read(position, 70_001)):
        parts.append(part)
        position += len(part)
    assert np.concatenate(parts).tobytes() == records.tobytes()

    flip_bit(min((tmp_path / "archive").glob("*.chunk")), 5000)
    with pytest.raises(HistoryLostError) as error:
        archive.read(7, 1)
    assert error.value.resume_position == 4096
    assert len(archive.read(4096, 1)) == 1


@pytest.mark.parametrize("size", [0, 3_000_000])
async def test_a_blob_is_restored_to_three_copies_and_removed(tmp_path, size):
    content = os.urandom(size)
    (tmp_path / "input").write_bytes(content)
    async with JournalCluster(tmp_path) as cluster:
        store = BlobStore(cluster.context)
        cluster.kill_nodes(0)
        with pytest.raises(BlobMismatchError):
            await store.put_file(Blob("shard/1", size, "0" * 32), tmp_path / "input")
        await store.put_file(Blob("shard/1", size, xxh3_128_hexdigest(content)), tmp_path / "input")
        cluster.start_nodes(0)

        def list_copies(index):
            paths = cluster.get_directory(index).glob("journal/blobs/*")
            return [path for path in paths if not path.suffix]

        await wait_until(lambda: list_copies(0))
        cluster.kill_nodes(1)
        list_copies(2)[0].write_bytes(b"damaged")
        await store.get_file("shard/1", tmp_path / "output")
        assert (tmp_path / "output").read_bytes() == content

        await store.delete("shard/1")
        await wait_until(lambda: not list_copies(0))
        with pytest.raises(BlobUnavailableError):
            await store.get_file("shard/1", tmp_path / "output")
