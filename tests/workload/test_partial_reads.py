"""A short read of one block, whose remainder is outstanding until the test releases it."""

import asyncio
import threading

import pytest

from stamphunt.model.content import ZEROS, make_stamp
from stamphunt.model.records import FLAG_HAS_PAYLOAD, RecordKind
from stamphunt.stamp.blocks import generate_block
from stamphunt.targets.threaded import ThreadedSession
from tests.support.workload import run_load


class ShortReadClient:
    """The files hold zeros. The first read of several blocks returns one block with `content`."""

    def __init__(self, layout, content):
        self._layout, self._content = layout, content
        self._lock = threading.Lock()
        self._remainder_thread = None
        self.address = None
        self.is_released = threading.Event()

    def read_into(self, path, offset, buffer):
        size = self._layout.block_size
        buffer[:] = bytes(len(buffer))
        if self._remainder_thread is threading.current_thread():
            self.is_released.wait()
        with self._lock:
            if self.address is not None or len(buffer) == size:
                return len(buffer)
            self.address, self._remainder_thread = offset // size, threading.current_thread()
        if self._content in ("corrupt", "corrupt_piece"):
            buffer[:size] = b"x" * size
        elif self._content == "unwritten":
            buffer[:size] = generate_block(self._layout, self.address, make_stamp(2, 1 << 30))
        return size // 2 if self._content == "corrupt_piece" else size

    def get_size(self, path):
        return self._layout.file_size

    def close(self):
        pass


def run_short_reads(directory, content, clients):
    """Return the context of a load, whose client is added to `clients`."""

    def prepare(harness):
        async def open_session(*_):
            return ThreadedSession(clients[0], harness.spec.layout)

        clients.append(ShortReadClient(harness.spec.layout, content))
        harness.store.open_session = open_session

    workload = {"client_count": 1, "file_count": 1, "read_fraction": 1.0, "read_blocks": (2, 4)}
    return run_load(directory, prepare=prepare, **workload)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only whole blocks are recorded")
async def test_corrupt_piece_is_journaled_if_its_client_is_killed(tmp_path):
    async with run_short_reads(tmp_path, "corrupt_piece", clients := []) as harness:
        [client] = clients
        try:
            await harness.wait_until(lambda: client.address is not None)
            await asyncio.sleep(1)
            await harness.stop_process("client-0")
        finally:
            client.is_released.set()
        await harness.drain()
    assert (harness.journal.get_records(RecordKind.READ_RESULT)["flags"] & FLAG_HAS_PAYLOAD).any()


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
