import asyncio
import threading

from stamphunt.filestore import storage
from stamphunt.filestore.data_files import FILES_DIRECTORY
from stamphunt.filestore.messages import Change, Trim
from stamphunt.filestore.topology import GroupTopology
from stamphunt.model.scenario import MIB, Scenario
from stamphunt.runtime.disk import Disk
from tests.support.nodes import create_spec, wait_until


async def test_volatile_replica_files_are_updated_while_a_sync_hangs(tmp_path, monkeypatch):
    """Otherwise a slow disk leaves replicas stale beyond the heal window, without any fault."""
    spec = create_spec([], Scenario(), server_count=9)
    server = storage.Storage(Disk(tmp_path, volatile=True), GroupTopology(spec), [0], MIB)
    await server.open()
    is_syncing, may_return = threading.Event(), threading.Event()
    monkeypatch.setattr(storage, "_sync_files", lambda _: (is_syncing.set(), may_return.wait()))
    path = tmp_path / FILES_DIRECTORY / spec.layout.get_path(0)
    first, second = b"1" * spec.layout.block_size, b"2" * spec.layout.block_size

    def read_block():
        with path.open("rb") as stream:
            return stream.read(spec.layout.block_size)

    task = asyncio.create_task(server.run())
    try:
        await server.commit_change(Change(0, Trim.NONE, [(0, first)], {}))
        await wait_until(is_syncing.is_set)
        await server.commit_change(Change(0, Trim.NONE, [(0, second)], {}))
        await wait_until(lambda: read_block() == second)
    finally:
        may_return.set()
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)
        server.close()
