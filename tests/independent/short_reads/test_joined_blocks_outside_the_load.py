"""One read after the load gets zeros in its second piece, and the repeated read confirms them."""

import threading

import pytest

from stamphunt.targets.threaded import ThreadedSession
from tests.independent import harness
from tests.independent.audit.test_late_store_changes import start_run
from tests.independent.oracle import FIRST_BULK_SESSION
from tests.independent.plugins.test_plugin_guarantees import SmallStore
from tests.independent.stores.adapters import RemoteExtentTarget
from tests.independent.stores.protocol import BLOCK_SIZE

pytestmark = pytest.mark.slow


class ZeroingClient:
    """Splits the first written block. Calls 3 to 5 for it, from its second piece on, read zeros."""

    def __init__(self, client):
        self._client, self._split_block, self._call_count = client, None, 0
        self._lock = threading.Lock()
        self.write, self.get_size, self.close = client.write, client.get_size, client.close

    def read_into(self, path, offset, buffer):
        block, start = divmod(offset, BLOCK_SIZE)
        count = self._client.read_into(path, offset, buffer[: BLOCK_SIZE - start])
        key = path, block, threading.get_ident()
        with self._lock:
            if not self._split_block and any(buffer[:count]) and not path.endswith("probe"):
                self._split_block = key
        if key != self._split_block or self._call_count == 5:
            return count
        self._call_count += 1
        if self._call_count >= 3:
            buffer[:count] = bytes(count)
        return BLOCK_SIZE // 2


class ReadBackTarget(RemoteExtentTarget):
    affects_read_back = True

    async def open_session(self, client_index, session_id):
        is_selected = (session_id >= FIRST_BULK_SESSION) == self.affects_read_back
        if self.context.name.startswith("client") or not is_selected:
            return await super().open_session(client_index, session_id)
        client = ZeroingClient(self.create_client(session_id))
        return ThreadedSession(client, self.context.spec.layout)


class ClosingProbeTarget(ReadBackTarget):
    affects_read_back = False


@pytest.mark.parametrize("target_name", ["ReadBackTarget", "ClosingProbeTarget"])
def test_both_pieces_of_a_block_are_judged_after_the_load(tmp_path, monkeypatch, target_name):
    monkeypatch.setitem(harness.ADAPTERS, SmallStore.adapter, f"{__name__}:{target_name}")
    with start_run(tmp_path, SmallStore()) as run:
        run.wait_for_verdict("fail")
