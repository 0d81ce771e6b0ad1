"""The load records each short reply before the next call of its read."""

import threading

import pytest

from stamphunt.judge.judge import POSITION_LIMIT
from stamphunt.judge.ordering.rows import concatenate_rows
from stamphunt.model.content import ZEROS, make_stamp
from stamphunt.model.findings import FindingKind
from stamphunt.model.records import FLAG_HAS_PAYLOAD, RecordKind, make_control_record
from stamphunt.stamp.blocks import generate_block
from stamphunt.targets.threaded import ThreadedSession
from stamphunt.workload.spool import file as spool_file
from tests.support.ordering_logs import LogJudge
from tests.support.workload import run_load


class ShortReadClient:
    """The files hold zeros. The first read of several blocks returns one block with `content`."""

    def __init__(self, layout, content):
        self._layout, self._content = layout, content
        self._lock = threading.Lock()
        self._remainder_thread = None
        self.address = None
        self.is_waiting = False
        self.is_released = threading.Event()

    def read_into(self, path, offset, buffer):
        size = self._layout.block_size
        buffer[:] = bytes(len(buffer))
        if self._remainder_thread is threading.current_thread():
            self.is_waiting = True
            self.is_released.wait()
        with self._lock:
            if self.address is not None or len(buffer) == size:
                return len(buffer)
            self.address, self._remainder_thread = offset // size, threading.current_thread()
        if self._content in ("corrupt", "corrupt_piece"):
            buffer[:size] = b"x" * size
        elif self._content == "unwritten":
            buffer[:size] = generate_block(self._layout, self.address, make_stamp(2, 1 << 30))
        return size // 2 if self._content.endswith("piece") else size

    def get_size(self, path):
        return self._layout.file_size

    def close(self):
        pass


async def list_violation_kinds(harness, directory):
    """A reply that took longer than a scan of the spool is judged by a replay."""
    kinds = []
    for shard in range(harness.spec.layout.shard_count):
        generation = make_control_record(RecordKind.GENERATION, POSITION_LIMIT // 2)
        log = concatenate_rows([harness.journal.get_log(shard), generation])
        judge = LogJudge(log, directory / f"judge-{shard}", layout=harness.spec.layout)
        kinds += [violation.kind for violation in await judge.apply_records()]
    return kinds


def run_short_reads(directory, content, clients):
    """Return the context of a load, whose client is added to `clients`."""

    def prepare(harness):
        async def open_session(*_):
            return ThreadedSession(clients[0], harness.spec.layout)

        clients.append(ShortReadClient(harness.spec.layout, content))
        harness.store.open_session = open_session

    workload = {"client_count": 1, "file_count": 1, "read_fraction": 1.0, "read_blocks": (2, 4)}
    return run_load(directory, prepare=prepare, **workload)


@pytest.mark.parametrize(
    ("content", "expected"),
    [("corrupt_piece", [FindingKind.CORRUPT_BLOCK]), ("correct_piece", [])],
)
async def test_corrupt_piece_is_journaled_if_its_client_is_killed(tmp_path, content, expected):
    async with run_short_reads(tmp_path, content, clients := []) as harness:
        [client] = clients
        try:
            await harness.wait_until(lambda: client.is_waiting)
            await harness.stop_process("client-0")
        finally:
            client.is_released.set()
        await harness.drain()
    assert await list_violation_kinds(harness, tmp_path) == expected


class ChunkedClient:
    """The files hold zeros. Each reply ends at a multiple of 10,000 bytes."""

    def __init__(self, layout):
        self._layout, self._lock = layout, threading.Lock()
        self.short_reply_count = 0

    def read_into(self, path, offset, buffer):
        count = min(len(buffer), 10_000 - offset % 10_000)
        buffer[:count] = bytes(count)
        with self._lock:
            self.short_reply_count += count < len(buffer) or offset % self._layout.block_size > 0
        return count

    def get_size(self, path):
        return self._layout.file_size

    def close(self):
        pass


async def test_each_short_reply_is_a_read_of_its_own_also_with_a_full_spool(tmp_path, monkeypatch):
    monkeypatch.setattr(spool_file, "_MAX_EVENTS", 512)  # less than the running calls can reserve

    def prepare(harness):
        async def open_session(*_):
            return ThreadedSession(clients[0], harness.spec.layout)

        clients.append(ChunkedClient(harness.spec.layout))
        harness.store.open_session = open_session

    clients, workload = [], {"client_count": 1, "read_fraction": 1.0, "read_blocks": (24, 32)}
    async with run_load(tmp_path, prepare=prepare, **workload) as harness:
        await harness.wait_until(lambda: clients[0].short_reply_count > 200)
        await harness.drain()
    operations = set(harness.journal.get_records(RecordKind.READ_RESULT)["operation"].tolist())
    assert sum(operation % 2 for operation in operations) == clients[0].short_reply_count
    assert not harness.journal.get_blocks(RecordKind.READ_FAILED)
    assert await list_violation_kinds(harness, tmp_path) == []


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "completed"])
@pytest.mark.parametrize("content", ["correct", "corrupt", "unwritten"])
async def test_first_block_is_journaled_before_the_remainder_returns(tmp_path, content, is_killed):
    def get_second_reads():
        results = harness.journal.get_records(RecordKind.READ_RESULT)
        return results[(results["operation"] % 16 == 1) & (results["address"] == client.address)]

    async with run_short_reads(tmp_path, content, clients := []) as harness:
        [client] = clients
        try:
            await harness.wait_until(lambda: client.address is not None and len(get_second_reads()))
            if is_killed:
                await harness.stop_process("client-0")
        finally:
            client.is_released.set()
        await harness.drain()
    [result] = get_second_reads()
    assert (result["content"] == ZEROS) == (content == "correct")
    assert bool(result["flags"] & FLAG_HAS_PAYLOAD) == (content == "corrupt")
    kind = RecordKind.READ_ABANDONED if is_killed else RecordKind.READ_RESULT
    assert (result["operation"] - 1, client.address) in harness.journal.get_blocks(kind)
