"""What docs/adapters.md and `stamphunt.targets.protocol` guarantee to a plugin."""

import errno

import pytest
from msgspec import structs

from stamphunt.model.placement import ExtentLocation
from tests.independent import harness
from tests.independent.audit.test_late_store_changes import start_run
from tests.independent.stores.adapters import RemoteCopy, RemoteExtentTarget, RemoteServer
from tests.independent.stores.base import ReplicatedStore, create_error
from tests.independent.stores.protocol import EXTENT_SIZE, SERVERS

pytestmark = pytest.mark.slow

OBJECT_BLOCKS = 125


class SmallStore(ReplicatedStore):
    settings = {
        "duration": "2s",
        "workload": {"file_count": 1, "file_size": EXTENT_SIZE, "block_writes_per_second": 50},
    }


class MissingFileStore(SmallStore):
    """The first write to the data file in `phase` gets ENOENT."""

    def __init__(self, phase):
        super().__init__()
        self.phase, self.has_failed = phase, False

    def get_phase(self):
        if self.is_read_back_begun:
            return "closing_probes"
        return "load" if self.load_start_time else "prefill"

    def store_bytes(self, path, *arguments):
        if (self.get_phase(), path, self.has_failed) == (self.phase, next(iter(self.sizes)), False):
            self.has_failed = True
            raise create_error(errno.ENOENT, path)
        return super().store_bytes(path, *arguments)


class SessionRecordingStore(SmallStore):
    def __init__(self):
        super().__init__()
        self.session_ids = set()

    def store_bytes(self, *arguments):
        self.session_ids.add(self.current_call.session_id)
        return super().store_bytes(*arguments)


class ObjectCopy(RemoteCopy):
    """The byte range of a file that `key` names. It has no bytes at a negative offset."""

    def __init__(self, client, server, key):
        path, start, size = key.split("#")
        self._start, self._size = int(start), int(size)
        super().__init__(client, server, path)

    def get_size(self):
        return min(super().get_size() - self._start, self._size)

    def read_into(self, offset, buffer):
        if not 0 <= offset < self._size:
            return 0
        return super().read_into(self._start + offset, buffer[: self._size - offset])


class ObjectServer(RemoteServer):
    def list_extents(self, keys):
        return keys

    def open_extent(self, key):
        return ObjectCopy(self._client, self._server, key)


class ObjectTarget(RemoteExtentTarget):
    async def get_extent_blocks(self):
        return OBJECT_BLOCKS

    async def locate_extents(self, extents):
        layout = self.context.spec.layout
        size = OBJECT_BLOCKS * layout.block_size
        keys = [f"{layout.get_path(file)}#{index * size}#{size}" for file, index in extents]
        return [ExtentLocation(tuple(SERVERS[:3]), key=key, version=1) for key in keys]

    def open_server(self, server_name):
        return ObjectServer(self.create_client(), server_name)


class FencingTarget(RemoteExtentTarget):
    @classmethod
    def get_contract(cls, scenario):
        return structs.replace(super().get_contract(scenario), confirms_fences=True)

    async def fence_session(self, session_id):
        return True


@pytest.mark.parametrize("phase", ["load", "prefill", "closing_probes"])
def test_missing_file_in_the_reply_to_a_write_is_a_finding(tmp_path, phase):
    with start_run(tmp_path, MissingFileStore(phase)) as run:
        run.wait_for_verdict("fail")
        assert {finding["kind"] for finding in run.read_findings()} == {"missing_file"}


@pytest.mark.parametrize("block_size", [4096, 512])
def test_objects_of_any_block_count_cause_no_finding(tmp_path, monkeypatch, block_size):
    monkeypatch.setitem(harness.ADAPTERS, SmallStore.adapter, f"{__name__}:ObjectTarget")
    with start_run(tmp_path, SmallStore(), block_size=block_size) as run:
        run.wait_for_verdict("pass")


def test_second_run_reuses_no_session_id(tmp_path, monkeypatch):
    """A store that has fenced a session of the first run would reject its writes in the second."""
    monkeypatch.setitem(harness.ADAPTERS, SmallStore.adapter, f"{__name__}:FencingTarget")
    stores = SessionRecordingStore(), SessionRecordingStore()
    for index, store in enumerate(stores):
        (directory := tmp_path / str(index)).mkdir()
        with start_run(directory, store) as run:
            run.wait_for_verdict("pass")
    assert not stores[0].session_ids & stores[1].session_ids
