"""The read-back judges replies that its result lacks: short ones, and those after a timeout."""

import threading
from functools import partial

import pytest

from stamphunt.audit.scanner import readback
from stamphunt.model.layout import make_address
from stamphunt.targets.threaded import ThreadedSession
from tests.support.audit import DirectoryStore, _Session, start_cluster
from tests.support.nodes import wait_until


@pytest.mark.parametrize("is_corrupt", [False, True])
async def test_late_reply_is_judged_although_close_would_drop_it(tmp_path, monkeypatch, is_corrupt):
    submit, held_replies, closed_sessions = _Session.submit, {}, []

    def hold_first_reply(session, batch, on_complete):
        def hold_reply(indexes):
            held_replies[session] = partial(on_complete, indexes)
            batch.buffer[0] ^= is_corrupt

        submit(session, batch, on_complete if held_replies or batch.addresses[0] else hold_reply)

    monkeypatch.setattr(_Session, "submit", hold_first_reply)
    monkeypatch.setattr(_Session, "close", lambda session: closed_sessions.append(session))
    monkeypatch.setattr(readback, "get_read_timeout", lambda _: 0.2)
    async with start_cluster(tmp_path) as cluster:
        task = cluster.start_task(cluster.run_final())
        await wait_until(lambda: cluster.auditor.get_progress().blocks_read_back == 512)
        [(session, deliver_reply)] = held_replies.items()
        assert session not in closed_sessions
        deliver_reply()
        assert closed_sessions.count(session) == 1
        assert (await task).is_complete
    assert cluster.list_findings() == [("corrupt_block", 0, [])] * is_corrupt


class SplittingStore(DirectoryStore):
    """Replies end at `boundary` of the first file, and `change_reply` gets the first of them."""

    boundary = change_reply = None

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._first_reply_lock = threading.Lock()

    async def open_session(self, client_index, session_id):
        return ThreadedSession(self, self.layout)

    def read_into(self, path, offset, buffer):
        file_index, size = int(path.rpartition("/f")[2]), self.layout.block_size
        address = make_address(file_index, offset // size)
        data = self.serve_read(address, len(buffer) // size + 1)[offset % size :][: len(buffer)]
        if not file_index and offset < self.boundary < offset + len(data):
            data = data[: self.boundary - offset]
            if self._first_reply_lock.acquire(blocking=False):
                data = self.change_reply(data)
        buffer[: len(data)] = data
        return len(data)

    def get_size(self, path):
        return self.layout.file_size

    def close(self):
        pass


@pytest.mark.parametrize("boundary", [5, 40, 700])
@pytest.mark.parametrize("is_corrupt", [False, True])
async def test_short_reply_that_a_repetition_replaces_is_judged(tmp_path, boundary, is_corrupt):
    async with start_cluster(tmp_path, store_type=SplittingStore) as cluster:
        cluster.store.boundary = boundary
        cluster.store.change_reply = lambda data: data[:-1] + bytes([data[-1] ^ is_corrupt])
        assert (await cluster.run_final()).is_complete
    assert cluster.list_findings() == [("corrupt_block", 0, [])] * is_corrupt
