"""Results that changed with a fix to short reads, the prefill or the probe file's audit."""

import asyncio
import threading
from collections import Counter

import pytest

from stamphunt.model.placement import ExtentLocation
from stamphunt.targets.threaded import ThreadedSession
from tests.independent import harness
from tests.independent.audit.test_late_store_changes import start_run
from tests.independent.plugins.test_plugin_guarantees import MissingFileStore, SmallStore
from tests.independent.stores.adapters import RemoteExtentTarget
from tests.independent.stores.protocol import BLOCK_SIZE, SERVERS


class ZeroingClient:
    """A call that continues a written block, and the next two of its thread, read zeros."""

    def __init__(self, client):
        self._client, self._zeroed_call_counts = client, Counter()
        self.write, self.get_size, self.close = client.write, client.get_size, client.close

    def read_into(self, path, offset, buffer):
        start, thread = offset % BLOCK_SIZE, threading.get_ident()
        count = self._client.read_into(path, offset, buffer[: BLOCK_SIZE // 2])
        if start and any(buffer[:count]) and not self._zeroed_call_counts[thread]:
            self._zeroed_call_counts[thread] = 3
        if self._zeroed_call_counts[thread]:
            self._zeroed_call_counts[thread] -= 1
            buffer[:count] = bytes(count)
        return count


class ZeroingTarget(RemoteExtentTarget):
    async def open_session(self, client_index, session_id):
        if not self.context.name.startswith("client"):
            return await super().open_session(client_index, session_id)
        client = ZeroingClient(self.create_client(session_id))
        return ThreadedSession(client, self.context.spec.layout)


@pytest.mark.slow
def test_wrong_piece_that_the_next_read_repeats_is_judged(tmp_path, monkeypatch):
    monkeypatch.setitem(harness.ADAPTERS, SmallStore.adapter, f"{__name__}:ZeroingTarget")
    # With one block per request, the next two calls are the repeated read.
    workload = SmallStore.settings["workload"] | {"read_blocks": [1, 1], "write_blocks": [1, 1]}
    with start_run(tmp_path, SmallStore(), workload=workload) as run:
        run.wait_for_verdict("fail")


@pytest.mark.slow
@pytest.mark.parametrize("phase", ["closing_probes", "prefill"])
def test_waived_missing_file_in_the_reply_to_a_write_passes(tmp_path, phase):
    waivers = [{"kind": "missing_file", "source": "read", "reason": "a known defect"}]
    with start_run(tmp_path, MissingFileStore(phase), waivers=waivers) as run:
        run.wait_for_verdict("pass")


class SlowLookupTarget(RemoteExtentTarget):
    """A query for all extents of the probe file takes 11 s, within the 15 s of PlacementClient."""

    async def get_extent_blocks(self):
        return 1

    async def locate_extents(self, extents):
        layout = self.context.spec.layout
        if [file_index for file_index, _ in extents] == [layout.file_count] * layout.file_blocks:
            await asyncio.sleep(11)
        return [ExtentLocation(tuple(SERVERS[:3]), version=1)] * len(extents)


@pytest.mark.slow
def test_slow_placement_query_for_the_probe_file_passes(tmp_path, monkeypatch):
    monkeypatch.setitem(harness.ADAPTERS, SmallStore.adapter, f"{__name__}:SlowLookupTarget")
    with start_run(tmp_path, SmallStore()) as run:
        run.wait_for_verdict("pass")
